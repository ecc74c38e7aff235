package evaluate_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/disk/pebblestore"
	"github.com/quayside/tidemark/internal/storage/table"
)

// ranking is a sorted set "k" in a table of its own, which counts the rows that are read from its store.
type ranking struct {
	disk.Store
	testing.TB
	keys  *table.Table
	clock hlc.Timestamp
	rows  int
}

func (r *ranking) Get(key []byte) ([]byte, bool) {
	r.rows++
	return r.Store.Get(key)
}

func (r *ranking) Scan(span disk.Span, order disk.Order, visit func(key, value []byte) bool) {
	r.Store.Scan(span, order, func(key, value []byte) bool {
		r.rows++
		return visit(key, value)
	})
}

// newRanking stores some members, whose scores count from zero, and leaves none of them cached.
func newRanking(t testing.TB, store disk.Store, members int) *ranking {
	r := &ranking{Store: store, TB: t}
	r.restart()
	for number := range members {
		r.do(fmt.Sprintf("ZADD k %d item:%d", number, number))
	}
	r.checkpoint()
	r.restart()
	return r
}

func (r *ranking) restart() {
	r.keys = table.Open(disk.Space{Reader: r, Prefix: []byte("t")}, table.NewCache(256<<20, table.Secrets{}, nil))
	r.rows = 0
}

func (r *ranking) checkpoint() {
	batch := new(disk.Batch)
	saved := r.keys.Checkpoint(batch)
	durable := make(chan struct{})
	r.Write(batch, func() { close(durable) })
	if simulated, ok := r.Store.(*memory.Store); ok {
		simulated.Sync(1)
	}
	<-durable
	saved()
}

func (r *ranking) parse(line string) *command.Command {
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		r.Fatal(err)
	}
	return &parsed
}

// do prices a command and carries it out.
func (r *ranking) do(line string) []byte {
	parsed := r.parse(line)
	record := r.keys.Record(parsed.Key)
	if !parsed.Operation.Writes() {
		evaluate.ReadCost(record, parsed)
		return evaluate.Read(nil, record, parsed)
	}
	r.clock++
	evaluate.HeldCost(record, parsed)
	parts, reply := new(evaluate.Writer).Write(record, parsed, cell.Author{Stamp: r.clock})
	if reply[0] == '-' {
		r.Fatalf("%s: %s", line, reply)
	}
	record.Merge(parts, hlc.Vector{r.clock})
	if len(parts) > 0 && parts[0].Cell.Tombstone() {
		record.Drop(parts...)
	}
	return reply
}

func TestARangeOfAColdKeyCostsWhatItReturns(t *testing.T) {
	r := newRanking(t, memory.New(), 5000)
	for _, line := range []string{
		"ZRANGE k 0 9", "ZRANGE k -10 -1", "ZRANGE k 4990 9999", "ZREVRANGE k 0 9", "ZREVRANGE k -10 -1",
		"ZRANGEBYSCORE k 2000 (2010", "ZRANGE k 3000 -inf BYSCORE REV LIMIT 0 10", "ZREMRANGEBYSCORE k 2000 2009",
	} {
		r.restart()
		parsed := r.parse(line)
		record := r.keys.Record(parsed.Key)
		price := evaluate.ReadCost(record, parsed) + evaluate.HeldCost(record, parsed)
		r.restart()
		reply := r.do(line)
		if string(reply[1:4]) != "10\r" || r.rows > 50 || price > 4*evaluate.Negligible {
			t.Errorf("%s read %d rows, was priced at %v, and gave %.20q", line, r.rows, price, reply)
		}
	}
}

func TestARangeFromAnEndPassesRemovedMembersOnlyOnce(t *testing.T) {
	r := newRanking(t, memory.New(), 5000)
	r.do("ZREMRANGEBYSCORE k 0 1999")
	r.do("ZREMRANGEBYSCORE k 3000 inf")
	for _, line := range []string{"ZRANGEBYSCORE k 0 2000", "ZRANGE k 0 0", "ZREVRANGE k 0 0"} {
		r.do(line)
		r.rows = 0
		if reply := r.do(line); !bytes.HasPrefix(reply, []byte("*1\r")) || r.rows > 5 {
			t.Errorf("%s read %d rows, and gave %q", line, r.rows, reply)
		}
	}
}

// A queue whose first member is stuck has its removed ones behind that.
func TestARangePassesRemovedMembersBetweenOthersOnlyOnce(t *testing.T) {
	for _, line := range []string{"ZRANGE k 0 1", "ZRANGE k 3000 0 BYSCORE REV", "ZRANGEBYSCORE k 0 2500"} {
		r := newRanking(t, memory.New(), 5000)
		r.do("ZREMRANGEBYSCORE k 1 2999")
		want := r.do(line)
		r.rows = 0
		if reply := r.do(line); !bytes.Equal(reply, want) || r.rows > 5 {
			t.Errorf("%s read %d rows, and gave %q after %q", line, r.rows, reply, want)
		}
		r.do("ZADD k 1500 newcomer")
		if reply := r.do(line); !bytes.Contains(reply, []byte("newcomer")) {
			t.Errorf("%s lacks a member that was added since: %q", line, reply)
		}
	}
}

func TestRangesMatchASortedListAsStretchesAreRemovedAndRefilled(t *testing.T) {
	const members = 6000
	r, random := newRanking(t, memory.New(), members), rand.New(rand.NewPCG(1, 0))
	var removed [members]bool
	for step := range 400 {
		least := random.IntN(members)
		most := min(least+random.IntN(400), members-1)
		switch random.IntN(8) {
		case 0:
			r.do(fmt.Sprint("ZREMRANGEBYSCORE k ", least, " ", most))
			copy(removed[least:], slices.Repeat([]bool{true}, most+1-least))
		case 1, 2:
			for score, gap := least, 1<<random.IntN(8); score <= most; score += gap {
				r.do(fmt.Sprintf("ZADD k %d item:%d", score, score))
				removed[score] = false
			}
		case 3:
			r.checkpoint()
		}
		least = max(0, least-random.IntN(1000))
		var want []string
		for score := least; score <= most; score++ {
			if !removed[score] {
				want = append(want, fmt.Sprint("item:", score))
			}
		}
		line := fmt.Sprint("ZRANGEBYSCORE k ", least, " ", most)
		if step%2 == 0 {
			line = fmt.Sprint("ZRANGE k ", most, " ", least, " BYSCORE REV")
			slices.Reverse(want)
		}
		if got := r.do(line); !bytes.Equal(got, resp.AppendCommand(nil, want...)) {
			t.Fatalf("step %d: %s gave %.40q, and not %d members", step, line, got, len(want))
		}
	}
}

func TestScoreRowsAreNoCellsOfAStoredTable(t *testing.T) {
	r := newRanking(t, memory.New(), 3)
	var names []string
	r.keys.Stored().Cells("", func(_ []byte, part cell.Part) bool {
		names = append(names, part.Name)
		return true
	})
	if fmt.Sprint(names) != "[ nitem:0 nitem:1 nitem:2]" {
		t.Errorf("the cells are %q", names)
	}
}

// BenchmarkSortedSet runs on a real store, with a checkpoint after each 10,000 writes.
func BenchmarkSortedSet(b *testing.B) {
	for _, members := range []int{16, 400, 60_000} {
		popular := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, uint64(members-1))
		increment := func(r *ranking, by string) { r.do(fmt.Sprintf("ZINCRBY k %s item:%d", by, popular.Uint64())) }
		for _, each := range []struct {
			name string
			step func(r *ranking, number int)
		}{
			{"highest", func(r *ranking, _ int) { r.do("ZREVRANGE k 0 9 WITHSCORES") }},
			{"middle", func(r *ranking, _ int) { r.do(fmt.Sprint("ZRANGEBYSCORE k ", members/3, members/3+9)) }},
			{"whole-increment", func(r *ranking, _ int) { increment(r, "1") }},
			{"fraction-increment", func(r *ranking, _ int) { increment(r, "0.1") }},
			{"increment-and-highest", func(r *ranking, _ int) {
				increment(r, "100")
				r.do("ZREVRANGE k 0 9")
			}},
			{"queue", func(r *ranking, number int) {
				r.do(fmt.Sprintf("ZADD k %d item:%d", members+number, members+number))
				r.do("ZRANGE k 0 0")
				r.do(fmt.Sprint("ZREMRANGEBYSCORE k -inf ", number))
			}},
		} {
			b.Run(fmt.Sprint(each.name, "/", members), func(b *testing.B) {
				r := newRanking(b, openStore(b), members)
				for number := 0; b.Loop(); number++ {
					each.step(r, number)
					if number%10_000 == 9999 {
						r.checkpoint()
					}
				}
			})
		}
	}
}

func openStore(b *testing.B) disk.Store {
	store, err := pebblestore.Open(b.TempDir(), pebblestore.Options{
		Use:    pebblestore.State,
		Logger: slog.New(slog.DiscardHandler),
		Fail:   func(err error) { panic(err) },
		Complete: func(callbacks []func()) {
			for _, done := range callbacks {
				done()
			}
		},
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { store.Close() })
	return store
}
