// Package sampler owns a node's record of its last few seconds: the hottest keys and shards, and the slowest requests.
//
// Keys are sampled at random, about samplesPerSecond of them whatever the load, and each sample counts for as many
// requests as it stands for. A request that is not sampled takes no lock, writes to no shared memory and reads no clock.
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
	// A second keeps only its keptKeys hottest when it ends, and whenever it has mostKeys.
	// With keys of the largest size, a sampler then holds under 2 MiB of them.
	keptKeys, mostKeys = 128, 512
)

// Sampler is safe for concurrent use.
type Sampler struct {
	shards int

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
	total  Tally
	keys   map[Key]*Tally
	shards map[int]float64
	slow   [classes]slowEntry
}

// New returns a sampler for a cluster with so many shards.
func New(shards int) *Sampler { return &Sampler{shards: shards, present: -1} }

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
		threshold := s.threshold.Load()
		rolled := dice.roll()
		if rolled <= threshold {
			s.sample(c.Operation, c.Key, threshold)
		}
		return
	}
	for _, key := range c.Arguments {
		threshold := s.threshold.Load()
		rolled := dice.roll()
		if rolled <= threshold {
			s.sample(c.Operation, key, threshold)
		}
	}
}

// sample weighs a key by the threshold that chose it, so the estimates stay true however that changes.
func (s *Sampler) sample(operation command.Operation, key []byte, threshold uint32) {
	one := Tally{Requests: (1 << 32) / (float64(threshold) + 1), Samples: 1}
	shard := int(topology.ShardOf(key, s.shards))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	present := s.second(s.present)
	present.total.Add(one)
	present.shards[shard] += one.Requests
	if present.total.Samples%samplesPerSecond == 0 { // the load has risen
		s.threshold.Store(s.threshold.Load() / 2)
	}
	if operation.SpansShard() {
		return
	}
	if known := present.keys[Key(key)]; known != nil {
		known.Add(one)
		return
	}
	if len(present.keys) == mostKeys {
		trim(present.keys)
	}
	present.keys[Key(key)] = new(one)
}

func trim(keys map[Key]*Tally) {
	if len(keys) <= keptKeys {
		return
	}
	for _, cold := range hottestFirst(keys)[keptKeys:] {
		delete(keys, cold.Key)
	}
}

func hottestFirst(keys map[Key]*Tally) []KeyTally {
	sorted := make([]KeyTally, 0, len(keys))
	for key, tally := range keys {
		sorted = append(sorted, KeyTally{key, *tally})
	}
	slices.SortFunc(sorted, func(a, b KeyTally) int { return cmp.Compare(b.Requests, a.Requests) })
	return sorted
}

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
	if s.present >= 0 {
		ended := s.second(s.present)
		trim(ended.keys)
		if number == s.present+1 {
			expected = ended.total.Requests
		}
	}
	for reused := max(s.present+1, number-WindowSeconds); reused < number; reused++ {
		*s.second(reused) = second{}
	}
	*s.second(number) = second{keys: map[Key]*Tally{}, shards: map[int]float64{}}
	s.present = number
	for class := range s.slowest {
		s.slowest[class].Store(0)
	}
	s.threshold.Store(uint32(math.MaxUint32 / max(expected/samplesPerSecond, 1)))
	s.endsAt.Store((number + 1) * int64(time.Second))
}

// Report describes the window that ends now.
func (s *Sampler) Report(now time.Duration, layout *topology.Map) Report {
	s.keepUp(now)
	began := max(now.Truncate(time.Second)-WindowSeconds*time.Second, 0)
	report := Report{Seconds: (now - began).Seconds(), ShardCount: s.shards, Shards: map[int]float64{}}
	keys := map[Key]*Tally{}
	for index := range s.seconds {
		s.mutex.Lock() // for one second at a time, since clients' threads wait for it
		s.seconds[index].addTo(&report, keys, now, layout)
		s.mutex.Unlock()
	}
	report.Keys = hottestFirst(keys)[:min(len(keys), keptKeys)]
	return report
}

func (s *second) addTo(report *Report, keys map[Key]*Tally, now time.Duration, layout *topology.Map) {
	for shard, requests := range s.shards {
		report.Shards[shard] += requests
	}
	for key, tally := range s.keys {
		if keys[key] == nil {
			keys[key] = new(Tally)
		}
		keys[key].Add(*tally)
	}
	for index := range s.slow {
		if entry := &s.slow[index]; entry.Took > 0 {
			report.Slow = append(report.Slow, entry.describe(now, layout))
		}
	}
}
