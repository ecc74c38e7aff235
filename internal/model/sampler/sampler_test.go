package sampler

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

var layout = &topology.Map{Shards: make([]topology.Shard, 8)}

// offer sends reads at a steady rate. Of each hundred, 89 are for one key, and the next for another.
func offer(s *Sampler, from time.Duration, seconds, rate int) {
	dice := Dice(rate)
	read := command.Command{Operation: command.Get}
	for index := range seconds * rate {
		switch place := index % 100; {
		case place < 89:
			read.Key = append(read.Key[:0], "hot"...)
		case place == 89:
			read.Key = append(read.Key[:0], "warm"...)
		default:
			read.Key = strconv.AppendInt(read.Key[:0], int64(index), 10)
		}
		s.Count(&dice, &read, from+time.Duration(index)*time.Second/time.Duration(rate))
	}
}

func TestKeysWith89PercentAndWithOneAreFoundAtAnyRate(t *testing.T) {
	for _, rate := range []int{30, 1000, 50_000, 400_000} {
		s := New()
		offer(s, 0, 10, rate)
		report := s.Report(10*time.Second, layout)
		hot, warm := report.Keys[0], report.Keys[1]
		all := float64(10 * rate)
		if hot.Key != "hot" || math.Abs(hot.Requests/all-0.89) > 0.04 {
			t.Errorf("at %d a second the first is %+v", rate, hot)
		}
		if warm.Key != "warm" || math.Abs(warm.Requests/all-0.01) > 0.004 {
			t.Errorf("at %d a second the second is %+v", rate, warm)
		}
		if hot.Samples > 2*10*samplesPerSecond {
			t.Errorf("at %d a second it took %d samples", rate, hot.Samples)
		}
		if got := report.Shards[int(layout.ShardOf([]byte("hot")))]; got < hot.Requests {
			t.Errorf("the hot key's shard had %v requests, and the key %v", got, hot.Requests)
		}
	}
}

func TestARushIsForgottenAndFewRequestsAreCountedExactly(t *testing.T) {
	s := New()
	offer(s, 0, 1, 100_000)
	several := command.Command{Operation: command.Get, Several: true, Arguments: [][]byte{{'a'}, {'b'}, {'a'}}}
	s.Count(new(Dice), &several, 12*time.Second)
	s.Count(new(Dice), &command.Command{Operation: command.Scan, Key: []byte("no key")}, 12*time.Second)
	if got := fmt.Sprint(s.Report(12*time.Second, layout).Keys); got != "[{a {2 2}} {b {1 1}}]" {
		t.Errorf("got %s", got)
	}
}

func TestTheLargestKeysTakeBoundedMemoryAndAreStillCounted(t *testing.T) {
	s := New()
	dice := Dice(1)
	read := command.Command{Operation: command.Get, Key: make([]byte, command.MaxKeyBytes)}
	for index := range 1_100_000 {
		s.Count(&dice, &read, time.Duration(index)*10*time.Microsecond)
	}
	held := 0
	for index := range s.seconds {
		held += cap(s.seconds[index].keys) + 8*cap(s.seconds[index].samples)
	}
	counted := s.Report(11*time.Second-1, layout).Keys[0].Requests
	if held > 4<<20 || math.Abs(counted/1_100_000-1) > 0.1 {
		t.Errorf("it holds %d bytes, and counted %v requests", held, counted)
	}
}

func TestEachLevelKeepsItsSlowestByItsOwnTime(t *testing.T) {
	s := New()
	note := func(level command.Level, key string, took, pipeline time.Duration) {
		s.NoteSlow(&Finished{
			Level: level, Operation: command.Get, Key: []byte(key), Keys: 1, From: topology.Nobody,
			Took: took * time.Millisecond, Pipeline: pipeline * time.Millisecond,
		}, time.Second)
	}
	note(command.Eventual, "quick", 4, 0)
	note(command.Strong, "strong", 900, 0)
	note(command.Causal, "slow", 20, 0)
	note(command.Causal, "slowest", 40, 10)
	note(command.Causal, "behind", 900, 890)
	var got []string
	for _, slow := range s.Report(time.Second, layout).Slow {
		got = append(got, fmt.Sprint(slow.Key, slow.Stages))
	}
	if fmt.Sprint(got) != "[slowest [{queue 30} {pipeline 10}] strong [{queue 900}]]" {
		t.Errorf("got %v", got)
	}
}

func TestAnyKeyPrintsAsPlainTextAndSurvivesJSON(t *testing.T) {
	pieces := []string{"a", "é", " ", `"`, `\`, "\x1b[2J", "\u009b", "\u202e", "\xff", "\x00", "\t", "\n", `\x00`}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var key, back Key
		for range random.IntN(5) {
			key += Key(pieces[random.IntN(len(pieces))])
		}
		encoded, _ := json.Marshal(key)
		err := json.Unmarshal(encoded, &back)
		unsafe := strings.ContainsFunc(key.String(), func(r rune) bool { return r != 'é' && (r < ' ' || r > '~') })
		if err != nil || back != key || unsafe {
			t.Fatalf("%q prints as %q, and comes back as %q, %v", string(key), key, string(back), err)
		}
	}
}

// BenchmarkCount gives the cost to a request, samples included, at a node that gets so many a second. Few keys repeat.
func BenchmarkCount(b *testing.B) {
	keys := make([][]byte, 1<<12)
	for index := range keys {
		keys[index] = fmt.Append(nil, "listing:", index)
	}
	for _, rate := range []time.Duration{500, 10_000, 1_000_000} {
		b.Run(fmt.Sprint("rate=", int(rate)), func(b *testing.B) {
			s := New()
			dice := NewDice()
			read := command.Command{Operation: command.Get}
			step := time.Second / rate
			for index := range b.N {
				read.Key = keys[index&(1<<12-1)]
				s.Count(&dice, &read, time.Duration(index)*step)
			}
		})
	}
}
