package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/sim/world"
	"github.com/quayside/tidemark/internal/model/command"
)

// In a hiding, a stopped shard in us hides all of that region's new writes elsewhere, although the other shards' streams arrive.
type hiding struct {
	scene
	near, far *visitor // in us and in ap
	dead      []*world.Machine
	shard     int // that works
}

// stageHiding begins with some hashes that ap has given 9 s, and that us has seen.
func stageHiding(t *testing.T, stage stager, names []string, script func(h hiding)) {
	stage(t, 1, sized(6, 12), func(s scene) {
		s.Sleep(4 * time.Second)
		dead, healthy := s.stopShard(5)
		s.Sleep(6 * time.Second)
		running := slices.DeleteFunc(s.in(us), func(m *world.Machine) bool { return !m.Up() })
		h := hiding{s, s.visitAt(running[0]), s.visit(ap), dead, healthy[0]}
		for _, name := range append(names, "alone") {
			h.far.gets(causal, "HSET "+h.key(name)+" user ann", "1")
			h.far.gets(causal, "EXPIRE "+h.key(name)+" 9", "1")
		}
		s.Sleep(2 * time.Second)
		h.near.past = h.far.past
		script(h)
	})
}

func (h hiding) key(name string) string { return h.keyIn(h.shard, name) }

func (h hiding) fill(writes, size int) {
	h.Together(writes, func(n int) {
		h.visitAt(h.near.machine).gets(causal, "SET "+h.key(fmt.Sprint("filler", n))+" "+strings.Repeat("x", size), "OK")
	})
}

// outwait lets the hashes expire in ap, and has that region find that us has stalled.
func (h hiding) outwait() {
	h.Sleep(9 * time.Second)
	h.far.ask(causal, "HSET "+h.key("alone")+" first 1")
	h.Sleep(5 * time.Second)
}

func (h hiding) keeps(names ...string) {
	startAll(h.dead)
	h.Sleep(15 * time.Second)
	for _, name := range names {
		h.staysAs("HGET "+h.key(name)+" user", "ann")
	}
}

func TestAHiddenExtensionKeepsItsKey(t *testing.T) {
	t.Parallel()
	for _, level := range []command.Level{causal, strong} {
		stageHiding(t, stageUnderBothRules, []string{"extended", "kept", "ranOut", "shortened", "beaten", "busy"}, func(h hiding) {
			h.fill(1500, 1) // more than one request may look through
			h.near.gets(causal, "EXPIRE "+h.key("extended")+" 3600", "1")
			h.near.gets(causal, "PERSIST "+h.key("kept"), "1")
			h.near.gets(causal, "EXPIRE "+h.key("ranOut")+" 8", "1")
			h.near.gets(causal, "EXPIRE "+h.key("shortened")+" 3600", "1")
			h.near.gets(causal, "EXPIRE "+h.key("shortened")+" 8", "1")
			h.near.gets(causal, "EXPIRE "+h.key("beaten")+" 3600", "1")
			h.Together(400, func(int) { h.visitAt(h.near.machine).gets(causal, "EXPIRE "+h.key("busy")+" 8", "1") })
			h.Sleep(100 * time.Millisecond)
			h.far.gets(causal, "EXPIRE "+h.key("beaten")+" 8", "1")
			h.outwait()
			for _, name := range []string{"alone", "ranOut", "shortened", "beaten", "busy"} {
				h.far.gets(level, "HSET "+h.key(name)+" seen 1", "1")
			}
			h.far.ask(level, "HSET "+h.key("extended")+" seen 1")
			h.far.ask(level, "HSET "+h.key("kept")+" seen 1")
			h.keeps("extended", "kept")
		})
	}
}

func (h hiding) fillWindow() { h.fill(20, h.shape.Limits.ChunkBytes) }

func TestAnExtensionBehindAFullWindowKeepsItsKey(t *testing.T) {
	t.Parallel()
	stageHiding(t, stageUnderBothRules, []string{"extended"}, func(h hiding) {
		h.fillWindow()
		h.near.gets(causal, "EXPIRE "+h.key("extended")+" 3600", "1")
		h.outwait()
		h.far.ask(causal, "HSET "+h.key("extended")+" seen 1")
		h.keeps("extended")
	})
}

func TestAFullWindowHoldsUpNoWriteToAnExpiredKey(t *testing.T) {
	t.Parallel()
	stageHiding(t, stageWith, nil, func(h hiding) {
		h.fillWindow()
		h.outwait()
		answer := h.far.ask(causal, "HSET "+h.key("alone")+" seen 1")
		h.keeps()
		h.expect(answer == "1", "seen 1 gave %q", answer)
	})
}

// Ap fills the key again in a cut, so that eu's field is a leftover until the extension from us shows.
func TestAHiddenExtensionKeepsAFieldFromBeingSwept(t *testing.T) {
	t.Parallel()
	stageHiding(t, stageUnderBothRules, []string{"session"}, func(h hiding) {
		key, writer := h.key("session"), h.visit(eu)
		writer.past = h.far.past
		heal := h.isolate(h.in(ap)...)
		writer.gets(causal, "HSET "+key+" role buyer", "1")
		h.near.past = writer.past
		h.Sleep(3 * time.Second)
		h.near.gets(causal, "EXPIRE "+key+" 3600", "1")
		h.Sleep(6 * time.Second)
		h.far.gets(causal, "HSET "+key+" seen 1", "1")
		heal()
		h.Sleep(5 * time.Second)
		writer.past = h.far.past
		writer.ask(causal, "GET "+h.key("filler"))
		for range 4 {
			writer.ask(eventual, "HGETALL "+key)
			h.Sleep(time.Second)
		}
		h.keeps()
		h.staysAs("HGET "+key+" role", "buyer")
	})
}
