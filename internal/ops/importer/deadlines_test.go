package importer

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/ops/record"
)

// scripted answers a client's commands in place of a server, so nothing is dialled.
type scripted func(redis.Cmder)

func (s scripted) DialHook(redis.DialHook) redis.DialHook { return nil }

func (s scripted) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(_ context.Context, command redis.Cmder) error {
		s(command)
		return command.Err()
	}
}

func (s scripted) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, commands []redis.Cmder) error {
		for _, command := range commands {
			s(command)
		}
		return nil
	}
}

func TestADeadlineIsReadRightlyOrNamed(t *testing.T) {
	const left = 30 * time.Minute
	for name, c := range map[string]struct {
		// These are leads over the true time, which this machine has.
		source time.Duration
		nodes  []time.Duration
		// stall holds up the first reply about a deadline.
		stall           time.Duration
		onlyPTTL, named bool
	}{
		"all is well":              {nodes: []time.Duration{0, 0, 0}},
		"a reply is late":          {nodes: []time.Duration{0}, stall: 8 * time.Second, onlyPTTL: true},
		"a node is fast":           {nodes: []time.Duration{time.Hour, 0, 0}, onlyPTTL: true},
		"one of two nodes is slow": {nodes: []time.Duration{-time.Hour, 0}, onlyPTTL: true},
		"the source is slow":       {nodes: []time.Duration{0}, source: -time.Hour},
		"the source is fast":       {nodes: []time.Duration{0}, source: time.Hour},
		"the only node is fast":    {nodes: []time.Duration{time.Hour}, named: true},
	} {
		client := redis.NewClient(&redis.Options{Network: "unix", Addr: t.TempDir()})
		defer client.Close()
		synctest.Test(t, func(t *testing.T) {
			deadline := time.Now().Add(left)
			client.AddHook(scripted(func(command redis.Cmder) {
				switch command.Name() {
				case "time":
					command.(*redis.TimeCmd).SetVal(time.Now().Add(c.source))
					return
				case "pexpiretime":
					command.(*redis.Cmd).SetVal(deadline.Add(c.source).UnixMilli())
				case "pttl":
					command.(*redis.Cmd).SetVal(time.Until(deadline).Milliseconds())
				}
				time.Sleep(c.stall)
				c.stall = 0
			}))
			var clocks []clock
			for _, lead := range c.nodes {
				clocks = append(clocks, clock{lead, time.Now()})
			}
			var target Target
			target.reads.clock, target.clockIsBacked = middleClock(clocks)
			s := &server{client: client, fetcher: fetcher{server: client, tellsDeadlines: !c.onlyPTTL}}
			keys := []fetched{{Record: streamOf("a")}, {Record: streamOf("b")}, {Record: streamOf("c")}}
			if err := errors.Join(s.compareClocks(t.Context(), &target), s.readDeadlines(t.Context(), keys)); err != nil {
				t.Fatal(name, err)
			}
			for _, key := range keys {
				if c.named != (key.refusal != nil) || c.named != (key.Elements == nil) || !c.named && key.Deadline != deadline.UnixMilli() {
					t.Errorf("%s: the deadline is %d ms late, and the refusal is %v", name, key.Deadline-deadline.UnixMilli(), key.refusal)
				}
			}
		})
	}
}

func TestTheLongestLifetimeDoesNotOverflow(t *testing.T) {
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: t.TempDir()})
	defer client.Close()
	client.AddHook(scripted(func(command redis.Cmder) { command.(*redis.Cmd).SetVal(int64(math.MaxInt64 - 5)) }))
	keys := []fetched{{Record: streamOf("a")}}
	f := fetcher{server: client, clock: clock{readAt: time.Now()}}
	if err := f.readDeadlines(t.Context(), keys); err != nil || keys[0].Deadline != math.MaxInt64 {
		t.Errorf("the deadline is %d: %v", keys[0].Deadline, err)
	}
}

func TestNoFieldThatMayExpireIsCopied(t *testing.T) {
	name, code := record.Element{"name", "ann"}, record.Element{"code", "4928"}
	for _, c := range []struct {
		reply  any
		err    error
		copied []record.Element
		named  bool
	}{
		{reply: []any{endless, endless}, copied: []record.Element{name, code}},
		{reply: []any{endless, missing}, copied: []record.Element{name}},
		{reply: []any{missing, missing}},
		{reply: []any{endless, int64(5)}, named: true},
		{err: errors.New("NOPERM this user has no permissions to run the 'hpttl' command"), named: true},
	} {
		key := fetched{Record: record.Record{Type: record.Hash, Elements: []record.Element{name, code}}}
		(&server{expiresFields: !isUnknown(c.err)}).askExtras(t.Context(), &key)
		key.asked.SetVal(c.reply)
		key.asked.SetErr(c.err)
		if takeExtras(&key); (key.refusal != nil) != c.named || !slices.EqualFunc(key.Elements, c.copied, slices.Equal) {
			t.Errorf("%v %v: it copies %q, with the refusal %v", c.reply, c.err, key.Elements, key.refusal)
		}
	}
}
