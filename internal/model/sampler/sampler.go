// Package sampler owns a node's record of its last few seconds: the hottest keys and shards, and the slowest requests.
//
// Keys are sampled at random, about samplesPerSecond of them whatever the load, and each sample counts for as many
// requests as it stands for. One that is not sampled takes no lock, writes to no shared memory and reads no clock.
//
// All times are on one monotonic clock, which reads zero when the sampler starts.
package sampler

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

const (
	// WindowSeconds is how many whole seconds a report covers, besides the one under way.
	WindowSeconds = 10
	// At this rate a key with 1% of the requests gets 50 samples in a window.
	samplesPerSecond = 500
	// A second that would pass either of these is thinned. So a sampler holds under 4 MiB, with keys of any size.
	mostSamples, mostKeyBytes = 1024, 256 << 10
	// A key with 1% of a cluster's requests has at least that at some node, and so is among these.
	reportedKeys = 128
)

// Sampler is safe for concurrent use.
type Sampler struct {
	// A key is sampled if a roll is no more than threshold, which holds until endsAt.
	threshold atomic.Uint32
	endsAt    atomic.Int64
	// slowest is the time taken by each class's entry in the present second.
	slowest [classes]atomic.Int64

	mutex   sync.Mutex
	present int64                     // the number of the second under way
	seconds [WindowSeconds + 1]second // a ring, by number
}

// second is what was seen in one.
type second struct {
	threshold uint32 // all its samples' rolls are within it
	samples   []sample
	keys      []byte // theirs, end to end
	slow      [classes]slowEntry
}

type sample struct {
	rolled    uint32
	keyBytes  uint16
	operation command.Operation
}

// New returns a sampler that has seen nothing.
func New() *Sampler { return &Sampler{present: -1} }

// Dice are one goroutine's source of random numbers, and cheaper than the library's.
// Counting off every nth request would be as cheap, but could miss a key for ever in traffic that repeats.
type Dice uint64

// NewDice returns dice with a random seed.
func NewDice() Dice { return Dice(rand.Uint64()) }

// roll is a linear congruential generator, of which only the high bits are good.
func (d *Dice) roll() uint32 {
	*d = *d*6364136223846793005 + 1442695040888963407
	return uint32(*d >> 32)
}

// Count notes a client's request as it arrives. One on several keys counts for each.
func (s *Sampler) Count(dice *Dice, c *command.Command, now time.Duration) {
	s.keepUp(now)
	if !c.Several {
		rolled := dice.roll()
		if rolled <= s.threshold.Load() {
			s.take(c.Operation, c.Key, rolled)
		}
		return
	}
	for _, key := range c.Arguments {
		rolled := dice.roll()
		if rolled <= s.threshold.Load() {
			s.take(c.Operation, key, rolled)
		}
	}
}

// take only appends. Samples are rare enough for any table of them to have left the processor's cache.
func (s *Sampler) take(operation command.Operation, key []byte, rolled uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	present := s.second(s.present)
	for len(present.samples) == mostSamples || len(present.keys)+len(key) > mostKeyBytes {
		present.thin()
		s.threshold.Store(present.threshold)
	}
	if rolled <= present.threshold {
		present.samples = append(present.samples, sample{rolled, uint16(len(key)), operation})
		present.keys = append(present.keys, key...)
	}
}

// thin halves the threshold, and keeps the samples that would have been taken if it had always been so.
func (s *second) thin() {
	s.threshold /= 2
	samples := s.samples
	keys := s.keys
	s.samples = samples[:0]
	s.keys = keys[:0]
	for _, taken := range samples {
		if taken.rolled < s.threshold {
			s.samples = append(s.samples, taken)
			s.keys = append(s.keys, keys[:taken.keyBytes]...)
		}
		keys = keys[taken.keyBytes:]
	}
}

// weight returns how many requests each sample stands for.
func (s *second) weight() float64 { return (1 << 32) / (float64(s.threshold) + 1) }

func (s *Sampler) second(number int64) *second { return &s.seconds[number%int64(len(s.seconds))] }

func (s *Sampler) keepUp(now time.Duration) {
	if int64(now) >= s.endsAt.Load() {
		s.advance(now)
	}
}

// advance begins a new second, and expects as many requests in it as in the one before.
func (s *Sampler) advance(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number := int64(now / time.Second)
	if number <= s.present {
		return
	}
	var expected float64
	if s.present >= 0 && number == s.present+1 {
		ended := s.second(s.present)
		expected = float64(len(ended.samples)) * ended.weight()
	}
	threshold := uint32(math.MaxUint32 / max(expected/samplesPerSecond, 1))
	for begun := max(s.present+1, number-WindowSeconds); begun <= number; begun++ {
		reused := s.second(begun)
		*reused = second{threshold: threshold, samples: reused.samples[:0], keys: reused.keys[:0]}
	}
	s.present = number
	for class := range s.slowest {
		s.slowest[class].Store(0)
	}
	s.threshold.Store(threshold)
	s.endsAt.Store((number + 1) * int64(time.Second))
}

// Report describes the window that ends now.
func (s *Sampler) Report(now time.Duration, layout *topology.Map) Report {
	s.keepUp(now)
	began := max(now.Truncate(time.Second)-WindowSeconds*time.Second, 0)
	report := Report{Seconds: (now - began).Seconds(), ShardCount: len(layout.Shards), Shards: map[int]float64{}}
	tallies := map[Key]Tally{}
	for index := range s.seconds {
		s.copyOf(index).addTo(&report, tallies, now, layout)
	}
	for key, tally := range tallies {
		report.Keys = append(report.Keys, KeyTally{key, tally})
	}
	slices.SortFunc(report.Keys, func(a, b KeyTally) int { return cmp.Compare(b.Requests, a.Requests) })
	report.Keys = report.Keys[:min(len(report.Keys), reportedKeys)]
	return report
}

// copyOf lets a second be added up without the mutex, for which clients' threads would wait.
func (s *Sampler) copyOf(index int) *second {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copied := s.seconds[index]
	copied.samples = slices.Clone(copied.samples)
	copied.keys = slices.Clone(copied.keys)
	return &copied
}

func (s *second) addTo(report *Report, tallies map[Key]Tally, now time.Duration, layout *topology.Map) {
	keys := s.keys
	for _, taken := range s.samples {
		key := keys[:taken.keyBytes]
		keys = keys[taken.keyBytes:]
		report.Shards[int(layout.ShardOf(key))] += s.weight()
		if !taken.operation.SpansShard() {
			tally := tallies[Key(key)]
			tally.Add(Tally{Requests: s.weight(), Samples: 1})
			tallies[Key(key)] = tally
		}
	}
	for index := range s.slow {
		if entry := &s.slow[index]; entry.Took > 0 {
			report.Slow = append(report.Slow, entry.describe(now, layout))
		}
	}
}
