package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/bench/shop"
	"github.com/quayside/tidemark/internal/model/resp"
)

func TestReadingBackPassesACorrectStoreThroughFaults(t *testing.T) {
	options := small()
	options.Shop.ReadBack, options.Settle = true, 20*time.Second
	mustBeRight(t, mustRun(t, startFake(t, unruly()), options))
}

// Only the last region has lost the writes, and no shopper goes there.
func TestReadingBackFindsEachKindOfLostWrite(t *testing.T) {
	loadedValue := func(f *fake, q query) []byte { return bulk(f.first[q.key]) }
	for kind, stale := range map[string]func(*fake, query) []byte{
		"listing": loadedValue,
		"price":   loadedValue,
		"hold":    loadedValue,
		"cart":    func(*fake, query) []byte { return resp.AppendArray(nil, 0) },
		"thread":  func(f *fake, q query) []byte { return appendEntries(nil, f.threads[q.key][:len(f.threads[q.key])-1]) },
	} {
		t.Run(kind, func(t *testing.T) {
			options := small()
			options.Shop.ReadBack, options.Shop.Shares = true, [...]float64{1, 1, 0}
			outcome := mustRun(t, startFake(t, func(f *fake, q query) []byte {
				if q.kind == kind && q.region == "ap" && q.level == "EVENTUAL" {
					return stale(f, q)
				}
				return nil
			}), options)
			found := func(wrong report.Wrong) bool {
				return strings.Contains(wrong.Check, "acknowledged") && strings.HasPrefix(wrong.Example, kind)
			}
			if len(outcome.Wrong) != 1 || !slices.ContainsFunc(outcome.Wrong, found) {
				t.Errorf("the wrong answers are %+v", outcome.Wrong)
			}
		})
	}
}

func TestASurgeMultipliesTheRate(t *testing.T) {
	f, options := startFake(t, nil), small()
	options.Shop.Users, options.Rate, options.Duration = 15_000, 4000, 3*time.Second
	options.Shop.Surge = shop.Spell{Speed: 3, Until: time.Hour}
	outcome := mustRun(t, f, options)
	mustBeRight(t, outcome)
	near(t, "the rate", float64(outcome.Answered+outcome.Failed)/options.Duration.Seconds(), 3*options.Rate, options.Rate)
}

func TestRotationOpensEveryConnection(t *testing.T) {
	f, options := startFake(t, nil), small()
	options.Connections, options.Rotate = 20, true
	mustBeRight(t, mustRun(t, f, options))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for node := range regionOf {
		if count := len(f.sockets[node]); count < 2*options.Connections {
			t.Errorf("node %d was given %d connections", node, count)
		}
	}
}
