package agreed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/core/transfer"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/reservation"
	"github.com/quayside/tidemark/internal/storage/table"
)

// shop is a machine on a disk that does nothing until it is told to.
type shop struct {
	*Machine
	t      *testing.T
	store  *memory.Store
	header []byte
}

func openShop(t *testing.T) *shop {
	s := &shop{Machine: New(table.NewCache(1<<20, table.Secrets{}, nil), time.Minute), t: t, store: memory.New()}
	s.store.ShowOnlyDurable()
	s.restart()
	return s
}

func (s *shop) finishIO() { s.store.Sync(s.store.Unsynced()) }

func (s *shop) restart() {
	s.finishIO()
	if err := s.Restore(disk.Space{Reader: s.store, Prefix: []byte("m")}, s.header); err != nil {
		s.t.Fatal(err)
	}
}

func (s *shop) beginCheckpoint() {
	s.finishIO()
	var header wire.Writer
	batch := new(disk.Batch)
	saved := s.Checkpoint(batch, &header)
	s.store.Write(batch, saved)
	s.header = header.Bytes
}

func (s *shop) pass(elapsed time.Duration) {
	var w wire.Writer
	Preamble(&w, 0, elapsed, hlc.Reading{})
	s.Begin(1, w.Bytes)
}

func (s *shop) encode(line string) []byte {
	parsed, err := command.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		s.t.Fatal(line, err)
	}
	return Execute(&command.Request{Command: parsed}, Offer{Delta: cell.Delta{Key: parsed.Key}, Heard: evaluate.CaughtUp}, 0, Barrier{Epoch: 1}, version.Newest)
}

func (s *shop) ask(line string) string {
	if err := s.Apply(s.encode(line)); err != nil {
		s.t.Fatal(line, err)
	}
	return strings.Join(strings.Fields(string(s.Outcome().Reply)), " ")
}

func (s *shop) gets(line, want string) {
	s.t.Helper()
	if got := s.ask(line); !strings.HasPrefix(got+" ", want+" ") {
		s.t.Fatalf("%s gave %s, want %s", line, got, want)
	}
}

func (s *shop) hasReserved(key, want string) {
	s.t.Helper()
	read := command.Command{Operation: command.Reserved, Key: []byte(key)}
	if got := string(s.Read(0, &read, RegionView{})); !strings.HasPrefix(got, want+"\r\n") {
		s.t.Fatalf("RESERVED %s gave %q, want %s", key, got, want)
	}
}

func TestASumOfReservationsThatIsTooLargeIsRefusedAndComesBack(t *testing.T) {
	const largest = "9223372036854775807"
	s := openShop(t)
	s.gets("SET other 5", "+OK")
	s.gets("RESERVE other a 2 PX 1000", "*2 :3 :2")
	for id := range 3 {
		s.gets("SET k "+largest, "+OK")
		s.gets(fmt.Sprintf("RESERVE k %d %s PX 1000", id, largest), "*2 :0")
	}
	for id := range 2 {
		s.beginCheckpoint()
		s.restart()
		s.hasReserved("k", "-ERR the sum of this key's reservations would overflow")
		s.gets(fmt.Sprint("CONFIRM k ", id), ":1")
	}
	s.hasReserved("k", ":"+largest)
	s.hasReserved("other", ":2")
	s.hasReserved("missing", ":0")
}

func TestReservationsFollowAPlainModelThroughCheckpointsAndRestarts(t *testing.T) {
	type row struct {
		amount    int
		due       time.Duration
		confirmed bool
	}
	flag := map[bool]string{false: ":0", true: ":1"}
	for seed := range uint64(10) {
		random, s := rand.New(rand.NewPCG(seed, 0)), openShop(t)
		count, now, rows := 12, time.Duration(0), map[int]row{}
		upgradeAt := random.IntN(2000) // the totals begin there, from rows on the disk and in memory
		s.UseVersion(version.Fourth)
		s.gets("SET k 12", "+OK")
		for step := range 3000 {
			if step == upgradeAt {
				s.UseVersion(version.Fifth)
			}
			s.Expect(s.store, s.encode(fmt.Sprint("CONFIRM k ", random.IntN(8))))
			switch random.IntN(16) {
			case 0, 1:
				s.beginCheckpoint()
			case 2:
				s.beginCheckpoint()
				s.restart()
			case 3, 4, 5:
				s.finishIO()
			case 6, 7, 8, 9:
				s.pass(time.Hour)
				now += time.Hour
			case 10:
				count++
				s.gets("INCR k", fmt.Sprint(":", count))
			}
			id := random.IntN(8)
			own := rows[id]
			if own.due <= now {
				if !own.confirmed {
					count += own.amount
				}
				own = row{}
			}
			switch random.IntN(6) {
			case 0:
				s.gets(fmt.Sprint("CONFIRM k ", id), flag[own.amount > 0])
				if own.amount > 0 && !own.confirmed {
					own = row{own.amount, now + 24*time.Hour, true}
				}
			case 1, 2:
				s.gets(fmt.Sprint("RELEASE k ", id), flag[own.amount > 0 && !own.confirmed])
				if !own.confirmed {
					count += own.amount
					own = row{}
				}
			default:
				amount, within := 1+random.IntN(3), time.Duration(1+random.IntN(4))*time.Hour
				if own.amount == 0 && count >= amount {
					count -= amount
					own = row{amount, now + within, false}
				}
				s.gets(fmt.Sprintf("RESERVE k %d %d PX %d", id, amount, within.Milliseconds()),
					fmt.Sprintf("*2 :%d :%d", count, own.amount))
			}
			rows[id] = own
			reserved := 0
			for _, open := range rows {
				if !open.confirmed {
					reserved += open.amount
				}
			}
			if step >= upgradeAt {
				s.hasReserved("k", fmt.Sprint(":", reserved))
			}
		}
		s.pass(reservation.KeptFor)
		for id := range 8 {
			s.gets(fmt.Sprint("CONFIRM k ", id), ":0")
		}
		s.beginCheckpoint()
		s.finishIO()
		s.store.Scan(s.space.Sub(reservedSpace).Span(), disk.Ascending, func(key, _ []byte) bool {
			t.Errorf("seed %d: the row %q is left", seed, key)
			return false
		})
	}
}

// Each new leader's stamps are a lease ahead, and it is sure of the time only from its second entry on.
func TestChangesOfLeaderTakeNothingOffAReservation(t *testing.T) {
	s := openShop(t)
	now := hlc.At(time.Unix(2e9, 0))
	lead := func(term uint64) {
		for _, sure := range []bool{false, true} {
			var w wire.Writer
			Preamble(&w, now.Add(200*time.Millisecond), 0, hlc.Reading{Earliest: now, Latest: now, Sure: sure})
			s.Begin(term, w.Bytes)
		}
	}
	lead(1)
	s.gets("SET k 5", "+OK")
	s.gets("RESERVE k kept 1 PX 20001", "*2 :4 :1")
	s.gets("RESERVE k due 1 PX 20000", "*2 :3 :1")
	for term := uint64(1); term <= 10; term++ {
		var w wire.Writer
		now = now.Add(time.Second)
		Preamble(&w, now, time.Second, hlc.Reading{Earliest: now, Latest: now, Sure: true})
		s.Begin(term, w.Bytes)
		s.beginCheckpoint()
		s.restart()
		now = now.Add(time.Second)
		lead(term + 1)
	}
	s.gets("CONFIRM k kept", ":1")
	s.gets("CONFIRM k due", ":0")
}

func TestAStuckKeyHoldsUpNoLaterReservation(t *testing.T) {
	const stuckRows = 20_000 // several times what is kept in memory
	s := openShop(t)
	s.gets("SET stuck 1000000", "+OK")
	s.gets("SET later 1", "+OK")
	for id := range stuckRows {
		s.pass(0)
		s.gets(fmt.Sprintf("RESERVE stuck %d 1 PX 1", id), "*2")
	}
	s.gets("RESERVE later a 1 PX 2", "*2 :0 :1")
	s.beginCheckpoint()
	s.restart()
	firstDue := func(stuck string) (first string) {
		for range 100 {
			s.book.ReadAhead(s.store)
			s.finishIO()
			isStuck := func(key []byte) bool { return string(key) == stuck }
			s.book.VisitDue(time.Second, isStuck, func(key, _ []byte) bool {
				first = string(key)
				return false
			})
		}
		return first
	}
	if got := firstDue("stuck"); got != "later" {
		t.Errorf("the first that is due and not stuck is %q", got)
	}
	s.book.Rewind()
	if got := firstDue(""); got != "stuck" {
		t.Errorf("after a rewind the first is %q", got)
	}
}

func TestReservationsOfWhatIsNoCount(t *testing.T) {
	s := openShop(t)
	s.gets("RESERVE k a 1 PX 5", "*2 :0 :0")
	s.gets("SET k 9", "+OK")
	for _, id := range []string{"a", "b", "c", "d"} {
		s.ask("RESERVE k " + id + " 2 PX 5")
	}
	s.gets("SET k 9223372036854775806", "+OK")
	s.gets("RELEASE k a", ":1")
	s.gets("INCRBY k 0", ":9223372036854775806")
	s.gets("SET k text", "+OK")
	s.gets("RESERVE k e 1 PX 5", "-ERR")
	s.gets("DEL k", ":1")
	s.gets("CONFIRM k b", ":1")
	s.gets("HSET k field v", ":1")
	s.gets("RESERVE k e 1 PX 5", "-WRONGTYPE")
	s.gets("RELEASE k c", ":1")
	s.gets("HDEL k field", ":1")
	s.gets("SET k 100 NX", "+OK")
	s.gets("RELEASE k d", ":1")
	s.gets("INCRBY k 0", ":102")
}

func TestATapBringsRowsToTheMomentOfAnyLaterCount(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), openShop(t)
	trade := func() cell.Cell {
		lines := []string{"RESERVE k %d 3 PX 9", "RESERVE k %d 5 PX 9", "RELEASE k %d", "RELEASE k %d", "CONFIRM k %d"}
		s.ask(fmt.Sprintf(lines[random.IntN(len(lines))], random.IntN(30)))
		return s.Record([]byte("k")).Cell("").Clone()
	}
	s.gets("SET k 1000", "+OK")
	tap := s.OpenTap(1 << 20)
	small := s.OpenTap(1 << 10)
	for range 30 {
		trade()
	}
	s.beginCheckpoint()
	s.finishIO()
	var counts []cell.Cell
	for range 100 {
		counts = append(counts, trade())
	}
	if s.CloseTap(tap) != nil || s.CloseTap(small) == nil {
		t.Fatal("only the small tap should have missed a change")
	}
	for _, count := range counts {
		image, err := s.ReservationsOf(transfer.Frozen{View: s.store.Freeze(), Prefix: s.space.Prefix, Header: s.header})
		if err != nil {
			t.Fatal(err)
		}
		countOf := func([]byte) cell.Cell { return count }
		tap.Amend(image, countOf)
		total, _ := count.Integer()
		image.Export("", countOf, func(_ string, row reservation.Row) bool {
			total += row.Amount
			return true
		})
		if total != 1000 {
			t.Fatalf("the count and its reservations come to %d", total)
		}
	}
}
