package clients

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Each client counts on keys of its own, so every reply is known beforehand. No call may fail.
func (c *cluster) failsOver(t *testing.T, drivers []*driver) {
	var stopped atomic.Bool
	var working sync.WaitGroup
	var counts []*atomic.Int64
	repeat := func(step func(count int64)) {
		count := new(atomic.Int64)
		counts = append(counts, count)
		working.Go(func() {
			for ; !stopped.Load() && !t.Failed(); count.Add(1) {
				step(count.Load() + 1)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for _, d := range drivers {
		us := c.connect(t, d, "us")
		for number, level := range []string{strong, strong, causal, causal, causal, eventual} {
			key := keysOf(t)(fmt.Sprint(d.name, number))
			s := us.session()
			repeat(func(count int64) {
				s.call(level, "incrBy", key, 1).is(fmt.Sprint(count))
				s.call(causal, "get", key).is(fmt.Sprintf(`"%d"`, count))
			})
		}
		thread := keysOf(t)(d.name + "-thread")
		writer := us.session()
		following := us.session().iterate("follow", thread, "0")
		defer following.ask("stop")
		repeat(func(count int64) {
			added := addEntry(writer, thread, fmt.Sprint(count))
			expectBatch(following.ask("next"), added)
		})
	}
	awaitProgress(t, counts)
	for _, fault := range []string{"pause us-2 1500ms", "kill us-1"} {
		c.fault(t, fault)
		awaitProgress(t, counts)
	}
	stopped.Store(true)
	working.Wait()
}

func awaitProgress(t *testing.T, counts []*atomic.Int64) {
	var before []int64
	for _, count := range counts {
		before = append(before, count.Load())
	}
	for index, count := range counts {
		await(t, "every session has moved on", func() bool { return count.Load() >= before[index]+3 })
	}
}

// traveller is one client's part in a cut.
type traveller struct {
	key    func(string) string
	us, ap handle // clients
	here   handle // a session in ap
	moved  handle // a copy of that in us, made in the cut
}

var bestFirst = order{Choices: []choice{
	{Level: strong, WithinMs: 1000}, {Level: causal, FreshMs: 500, WithinMs: 2000}, {Level: causal},
}}

func (c *cluster) ridesOutACut(t *testing.T, drivers []*driver) {
	var travellers []*traveller
	for _, d := range drivers {
		next := &traveller{us: c.connect(t, d, "us"), ap: c.connect(t, d, "ap")}
		next.key = func(name string) string { return keysOf(t)(d.name + ":" + name) }
		next.here = next.ap.session()
		travellers = append(travellers, next)
	}
	together(len(travellers), func(index int) { travellers[index].beforeTheCut() }).Wait()
	c.fault(t, "cut ap")
	together(len(travellers), func(index int) { travellers[index].inTheCut() }).Wait()
	c.fault(t, "heal")
	together(len(travellers), func(index int) { travellers[index].afterTheHeal() }).Wait()
}

func (v *traveller) beforeTheCut() {
	v.here.call(strong, "set", v.key("price"), "old").is("null")
	awaitRanked(v.here.with(bestFirst), v.key("price"), ranked{"old", 0})
}

func (v *traveller) inTheCut() {
	// Whether this is in doubt depends on whether the nodes have noticed the cut. Either way its repeat counts once.
	purchase := v.here.with(order{Once: "order", TimeoutMs: 3000}).call(strong, "incrBy", v.key("sold"), 1)
	if purchase.Code != "NOQUORUM" {
		purchase.fails("UNKNOWN")
	}
	there := v.us.session()
	there.with(order{Once: "order"}).call(strong, "incrBy", v.key("sold"), 1).is("1")
	v.here.call(strong, "get", v.key("sold")).fails("NOQUORUM")
	v.here.call(strong, "incrBy", v.key("sold"), 100).fails("NOQUORUM")
	v.here.with(order{Once: "order"}).call(strong, "incrBy", v.key("sold"), 1).fails(purchase.Code)

	there.call(strong, "set", v.key("price"), "new").is("null")
	v.here.with(bestFirst).call("", "get", v.key("price")).is(`{"value": "old", "rank": 2}`)
	v.ap.session(there.token()).with(briefly).call(causal, "get", v.key("price")).fails("BEHIND")
	v.here.call(causal, "set", v.key("cart"), "lamp").is("null")

	v.moved = v.us.session(v.here.token())
	partly := v.moved.with(order{Partial: true})
	partly.call(causal, "get", v.key("cart")).is(`{"value": null, "partial": true}`)
	partly.call(causal, "set", v.key("wish"), "vase").is(`{"value": null, "partial": true}`)
	partly.call(strong, "get", v.key("wish")).is(`{"value": "vase", "partial": true}`)
	v.moved.call(causal, "get", v.key("wish")).fails("BEHIND")
}

func (v *traveller) afterTheHeal() {
	v.here.with(order{FreshMs: 500}).call(causal, "get", v.key("price")).is(`"new"`)
	awaitRanked(v.here.with(bestFirst), v.key("price"), ranked{"new", 0})
	v.us.session(v.here.token()).call(causal, "get", v.key("cart")).is(`"lamp"`)
	v.moved.call(causal, "get", v.key("cart")).is(`"lamp"`)
	v.moved.with(order{Partial: true}).call(causal, "get", v.key("wish")).is(`{"value": "vase", "partial": false}`)
	await(v.here.t, "strong calls work", func() bool { return v.here.call(strong, "get", v.key("sold")).Code == "" })
	v.here.with(order{Once: "order"}).call(strong, "incrBy", v.key("sold"), 1).is("1")
	v.here.call(strong, "get", v.key("sold")).is(`"1"`)
}
