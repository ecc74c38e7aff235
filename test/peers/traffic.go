package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mostInFlight bounds the requests under way. Any more are counted as failed.
	mostInFlight = 50000
	senders      = 6
	// requestTimeout is how long a store may take to end a request.
	requestTimeout = 10 * time.Second
)

// A store sends a request without waiting, and later ends it once, with answer or fail.
type store interface{ send(request) }

type request struct {
	*entry
	write  bool
	run    *run
	number int
}

// An entry's value is the same at every write, so that any read can be checked.
type entry struct{ key, value string }

// answer takes the value that a read found. It ignores that of a write.
func (r request) answer(value string) {
	if !r.write && value != r.value {
		r.run.wrong.Add(1)
	}
	r.run.took[r.number] = max(time.Since(r.run.began)-r.run.due(r.number), 1)
	r.run.inFlight.Add(-1)
}

func (r request) fail() { r.run.inFlight.Add(-1) }

// run is the requests at one rate.
type run struct {
	rate    int
	began   time.Time
	elapsed time.Duration
	took    []time.Duration // from when each was due; zero if it failed or was shed
	_       [64]byte        // keeps the counters, which every thread writes, off the cache line of the rest

	inFlight, wrong atomic.Int64
}

func (r *run) due(number int) time.Duration {
	return time.Duration(number) * time.Second / time.Duration(r.rate)
}

func (r *run) awaitInFlight(most int64) {
	for r.inFlight.Load() > most {
		time.Sleep(time.Millisecond)
	}
}

func isWrite(number int) bool { return number%10 == 0 }

func (r *run) latencies() (reads, writes []time.Duration) {
	for number, took := range r.took {
		switch {
		case took == 0:
		case isWrite(number):
			writes = append(writes, took)
		default:
			reads = append(reads, took)
		}
	}
	return reads, writes
}

// traffic copies the shop's skew and its median sizes.
type traffic struct {
	store      store
	entries    []entry   // prices are even, and listings odd
	popularity []float64 // cumulative, by item
}

func newTraffic(to store) *traffic {
	const priceBytes, listingBytes = 32, 700
	noise := make([]byte, 4<<20)
	for index := range noise {
		noise[index] = byte('0' + rand.IntN(64))
	}
	text := string(noise)
	t, sum := &traffic{store: to}, 0.0
	for item := range *items {
		sum += math.Pow(float64(item+1), -0.9)
		t.popularity = append(t.popularity, sum)
		for _, size := range []int{priceBytes, listingBytes} {
			value := text[rand.IntN(len(text)-size):][:size]
			t.entries = append(t.entries, entry{fmt.Sprint("key:", len(t.entries)), value})
		}
	}
	return t
}

// fill writes every key.
func (t *traffic) fill(ctx context.Context) error {
	const atOnce, attempts = 4000, 20
	filling := &run{rate: math.MaxInt, began: time.Now(), took: make([]time.Duration, len(t.entries))}
	for attempt := 0; attempt < attempts && slices.Contains(filling.took, 0); attempt++ {
		for number := 0; number < len(t.entries) && ctx.Err() == nil; number++ {
			if filling.took[number] == 0 {
				filling.awaitInFlight(int64(atOnce / (1 + attempt)))
				filling.inFlight.Add(1)
				t.store.send(request{&t.entries[number], true, filling, number})
			}
		}
		filling.awaitInFlight(0)
	}
	if slices.Contains(filling.took, 0) {
		return errors.New("some keys could not be written")
	}
	time.Sleep(2 * time.Second) // for the far copies
	return nil
}

// offer sends requests on schedule however slow the answers are.
func (t *traffic) offer(ctx context.Context, rate int) *run {
	r := &run{rate: rate, took: make([]time.Duration, int(duration.Seconds()*float64(rate)))}
	r.began = time.Now()
	var sending sync.WaitGroup
	for first := range senders {
		sending.Go(func() { t.sendShare(ctx, r, first) })
	}
	sending.Wait()
	r.awaitInFlight(0)
	r.elapsed = time.Since(r.began)
	return r
}

func (t *traffic) sendShare(ctx context.Context, r *run, first int) {
	var now time.Duration
	for number := first; number < len(r.took) && ctx.Err() == nil; number += senders {
		if due := r.due(number); due > now {
			time.Sleep(due - time.Since(r.began))
			now = time.Since(r.began)
		}
		if r.inFlight.Load() >= mostInFlight {
			continue
		}
		r.inFlight.Add(1)
		item, _ := slices.BinarySearch(t.popularity, rand.Float64()*t.popularity[len(t.popularity)-1])
		t.store.send(request{&t.entries[2*item+rand.IntN(2)], isWrite(number), r, number})
	}
}

// workers is the store for a client whose calls block.
type workers chan request

// A caller makes one request, and returns the value that a read found.
type caller func(request) (value string, err error)

func newWorkers() workers { return make(workers, mostInFlight+senders) }

func (w workers) send(r request) { w <- r }

// add starts one more worker, which lasts as long as the process. Those that are idle take requests in turn.
func (w workers) add(call caller) {
	go func() {
		for next := range w {
			value, err := call(next)
			if err != nil {
				next.fail()
			} else {
				next.answer(value)
			}
		}
	}()
}

// percentiles gives p50/p99 in milliseconds.
func percentiles(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "-"
	}
	slices.Sort(latencies)
	at := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%.1f/%.1f", at(50), at(99))
}
