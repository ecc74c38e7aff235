package expiry

import (
	"fmt"
	"testing"

	"github.com/quayside/tidemark/internal/model/keytype"
)

func (p *play) hset(origin int, field string) { p.do(origin, request{verb: put, name: field}) }
func (p *play) expire(origin, ticks int)      { p.do(origin, request{verb: expire, until: p.in(ticks)}) }
func (p *play) del(origin int)                { p.do(origin, request{verb: del}) }

// fields returns those that a log shows, in the order in which they were written, with the key's deadline.
func (p *play) fields(origin int) string {
	found := p.do(origin, request{}).before
	var names []string
	for _, w := range p.requests {
		if found.has(w) {
			names = append(names, w.name)
		}
	}
	if found.end != 0 && found.end != never {
		return fmt.Sprint(names, " until ", found.end)
	}
	return fmt.Sprint(names)
}

func TestStories(t *testing.T) {
	for name, story := range map[string]struct {
		play func(p *play)
		want string
	}{
		"a refill in a cut destroys nothing that was extended": {want: "[hat scarf] until 1025", play: func(p *play) {
			p.hset(strong, "hat")
			p.expire(strong, 6)
			p.heal()
			p.expire(strong, 100)
			p.wait(6)
			p.hset(ap, "scarf")
		}},
		"a write after an unseen deadline keeps the lifetime that it knew": {want: "[late] until 165", play: func(p *play) {
			p.hset(us, "user")
			p.expire(us, 15)
			p.heal()
			p.expire(us, 1)
			p.wait(2)
			p.hset(ap, "late")
		}},
		"a write after an unseen first deadline stays, and brings nothing back": {want: "[late]", play: func(p *play) {
			p.hset(us, "role")
			p.heal()
			p.expire(us, 1)
			p.wait(2)
			p.hset(ap, "late")
		}},
		"a key in parts shows the deadline of the first": {want: "[boots scarf] until 155", play: func(p *play) {
			p.hset(ap, "hat")
			p.expire(ap, 500)
			p.heal()
			p.hset(eu, "boots")
			p.expire(eu, 12)
			p.del(ap)
			p.hset(ap, "scarf")
		}},
		"a later shortening takes hold, though it did not see an extension": {want: "[]", play: func(p *play) {
			p.hset(us, "user")
			p.expire(us, 50)
			p.heal()
			p.expire(ap, 100)
			p.expire(us, 1)
			p.wait(2)
		}},
		"a name that is used again gets nothing of its last life": {want: "[guest]", play: func(p *play) {
			p.hset(us, "role")
			p.expire(us, 50)
			p.heal()
			p.expire(us, 2)
			p.hset(ap, "touched")
			p.wait(2)
			p.hset(us, "guest")
		}},
		"nor does it if the other side wrote after the deadline": {want: "[touched guest] until 515", play: func(p *play) {
			p.hset(us, "role")
			p.expire(us, 50)
			p.heal()
			p.expire(us, 1)
			p.wait(2)
			p.hset(ap, "touched")
			p.hset(us, "guest")
		}},
		"a removed deadline takes nothing, though a third log saw it come": {want: "[boots late new] until 1095", play: func(p *play) {
			p.hset(us, "boots")
			p.hset(ap, "hat")
			p.expire(ap, 4)
			p.send(ap, eu)
			p.del(ap)
			p.send(us, ap)
			p.hset(ap, "late")
			p.wait(3)
			p.hset(eu, "new")
			p.expire(eu, 100)
		}},
		"nor does it if the log of the write saw it come, and filled the key again": {want: "[boots new]", play: func(p *play) {
			p.hset(us, "boots")
			p.hset(ap, "hat")
			p.expire(ap, 3)
			p.send(ap, us)
			p.del(ap)
			p.wait(3)
			p.hset(us, "new")
		}},
		"nor if that log repeated it for another write": {want: "[hat cup]", play: func(p *play) {
			p.hset(us, "old")
			p.heal()
			p.expire(us, 5)
			p.hset(ap, "hat")
			p.send(us, ap)
			p.hset(ap, "cup")
			p.del(us)
			p.wait(5)
		}},
		"a write that knew of a removed deadline keeps it": {want: "[cup] until 65", play: func(p *play) {
			p.hset(ap, "old")
			p.heal()
			p.expire(us, 5)
			p.send(us, ap)
			p.hset(ap, "cup")
			p.del(us)
		}},
		"the later EXPIRE decides for a key that has had a TTL before": {want: "[hat cup] until 1065", play: func(p *play) {
			p.hset(us, "old")
			p.expire(us, 50)
			p.del(us)
			p.heal()
			p.hset(ap, "hat")
			p.expire(ap, 3)
			p.hset(us, "cup")
			p.expire(us, 100)
			p.wait(3)
		}},
		"it decides for the old contents that return too": {want: "[hat scarf] until 1075", play: func(p *play) {
			p.hset(us, "hat")
			p.expire(us, 3)
			p.heal()
			p.expire(us, 20)
			p.wait(3)
			p.hset(ap, "scarf")
			p.expire(ap, 100)
		}},
		"a later PERSIST decides, though it found no TTL": {want: "[hat]", play: func(p *play) {
			p.hset(us, "hat")
			p.heal()
			p.expire(us, 3)
			p.do(ap, request{verb: expire, until: never})
			p.wait(3)
		}},
		"a DEL after the deadline beats an extension": {want: "[]", play: func(p *play) {
			p.hset(us, "user")
			p.expire(us, 3)
			p.heal()
			p.expire(ap, 100)
			p.wait(4)
			p.del(us)
		}},
		"a deadline that a DEL removed in time takes nothing": {want: "[boots]", play: func(p *play) {
			p.hset(ap, "hat")
			p.heal()
			p.hset(us, "boots")
			p.expire(ap, 3)
			p.send(ap, us)
			p.del(ap)
			p.wait(4)
			p.fields(us)
		}},
	} {
		p := newPlay(keytype.Hash)
		story.play(p)
		p.heal()
		if got := p.fields(us); got != story.want {
			t.Errorf("it is not so that %s: got %s, want %s\n%s", name, got, story.want, &p.story)
		}
		p.end()
		for promise, breach := range p.broken {
			t.Errorf("in the story that %s, it is not so that %s:\n%s", name, promise, breach)
		}
	}
}
