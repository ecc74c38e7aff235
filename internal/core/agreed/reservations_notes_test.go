package agreed

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
)

// resume leaves the machine as a recovery in doubt does, with its clock a little on.
func (s *shop) resume(skipped hlc.Timestamp) {
	s.epoch, s.doubtedAt = 0, s.clock
	s.clock += skipped
	s.pass(0)
}

// takeBack offers what another history has published of the key.
func (s *shop) takeBack(lost *shop) {
	key := []byte("k")
	offer := Offer{Delta: cell.Delta{Key: key, Parts: lost.Record(key).Beyond(s.Record(key))}, Vector: hlc.Vector{lost.clock}}
	read := &command.Request{Command: command.Command{Operation: command.Get, Key: key}}
	if err := s.Apply(Execute(read, offer, 0, Barrier{Epoch: 1}, version.Newest)); err != nil {
		s.t.Fatal(err)
	}
}

const tradedIDs = 6

// trade makes the same requests of each shop.
func trade(random *rand.Rand, count int, others []string, shops ...*shop) {
	for range count {
		line := fmt.Sprintf([]string{"RESERVE k %d 2 PX 1500", "RESERVE k %d 1 PX 99000", "CONFIRM k %d", "RELEASE k %d", "RELEASE k %d"}[random.IntN(5)], random.IntN(tradedIDs))
		if len(others) > 0 && random.IntN(8) == 0 {
			line = others[random.IntN(len(others))]
		}
		for _, s := range shops {
			s.ask(line)
		}
	}
}

func openTwins(t *testing.T, random *rand.Rand, count int) (shops []*shop) {
	for range count {
		s := openShop(t)
		s.gets("SET k 20", "+OK")
		shops = append(shops, s)
	}
	trade(random, random.IntN(10), nil, shops...)
	for _, s := range shops {
		s.pass(2 * time.Second)
	}
	return shops
}

func TestNotesBringBackEveryLostChangeOfAReservation(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		shops := openTwins(t, random, 2)
		lost, s := shops[0], shops[1]
		s.resume(1000)
		for range 1 + random.IntN(3) { // as from regions that have had more and more
			trade(random, random.IntN(8), nil, lost)
			s.takeBack(lost)
			s.beginCheckpoint()
			s.restart()
		}
		for _, each := range shops {
			each.pass(time.Duration(seed%3) * time.Second)
		}
		for id := range tradedIDs {
			for _, line := range []string{fmt.Sprint("RELEASE k ", id), fmt.Sprint("CONFIRM k ", id), "INCRBY k 0"} {
				s.gets(line, lost.ask(line))
			}
		}
	}
}

// Some lost writes have no note, since the key had too many or they were of another kind.
func TestNotesThatLeaveOutALostWriteGiveNoStockBackTwice(t *testing.T) {
	doubted := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		shops := openTwins(t, random, 2)
		lost, s := shops[0], shops[1]
		s.resume(1000)
		trade(random, random.IntN(8), []string{"INCR k", "SET k 20", "EXPIRE k 999"}, lost)
		for index := range seed % 2 * 40 {
			lost.ask(fmt.Sprintf("RESERVE k other%d 1 PX 99", index))
			lost.ask(fmt.Sprintf("RELEASE k other%d", index))
		}
		trade(random, random.IntN(8), nil, lost)
		if record := lost.Record([]byte("k")); seed%4 > 1 { // as when the notes so far are collected
			record.Drop(record.CopyElements()...)
		}
		trade(random, random.IntN(4), nil, lost)
		s.takeBack(lost)
		for id := range tradedIDs {
			line := fmt.Sprint("RELEASE k ", id)
			got, want := s.ask(line), lost.ask(line)
			if strings.HasPrefix(got, "-UNKNOWN") {
				doubted++
			} else if got == ":1" && want != got {
				t.Fatalf("seed %d: %s gave back the stock of a reservation that had ended", seed, line)
			}
		}
	}
	if doubted == 0 {
		t.Error("no history left a reservation in doubt")
	}
}

// Two histories have gone on from one state, and both were lost. The earlier one's note has been collected.
func TestOneHistorysNotesDoNotAccountForAnothers(t *testing.T) {
	first, second, s := openShop(t), openShop(t), openShop(t)
	for _, each := range []*shop{first, second, s} {
		each.gets("SET k 5", "+OK")
		each.gets("RESERVE k a 2 PX 99000", "*2 :3 :2")
	}
	first.gets("RELEASE k a", ":1")
	second.resume(1000)
	second.gets("RESERVE k b 1 PX 99000", "*2 :2 :1")
	second.Record([]byte("k")).Merge([]cell.Part{{Cell: first.Record([]byte("k")).Cell("")}}, hlc.Vector{})
	s.resume(2000)
	s.takeBack(second)
	s.gets("RELEASE k a", "-UNKNOWN")
}

func (s *shop) begin(term uint64, elapsed, sinceStart time.Duration, sure bool) {
	var w wire.Writer
	now := hlc.Timestamp(1e15).Add(sinceStart)
	Preamble(&w, now, elapsed, hlc.Reading{Earliest: now, Latest: now, Sure: sure})
	s.Begin(term, w.Bytes)
}

func TestAReservationThatANoteBringsBackKeepsItsDeadline(t *testing.T) {
	for _, test := range []struct {
		outage time.Duration
		sure   bool // the leader, as the note comes back
		want   string
	}{{9 * time.Second, true, ":1"}, {11 * time.Second, true, ":0"}, {9 * time.Second, false, ":1"}} {
		lost, s := openShop(t), openShop(t)
		for _, each := range []*shop{lost, s} {
			each.begin(1, 0, 0, true)
			each.gets("SET k 5 EX 86400", "+OK")
		}
		lost.begin(1, time.Hour, time.Hour, true)
		lost.gets("RESERVE k a 2 PX 10000", "*2 :3 :2")
		s.resume(0)
		s.begin(2, 0, time.Hour+test.outage, test.sure)
		s.takeBack(lost)
		s.begin(2, 0, time.Hour+test.outage, true)
		s.gets("CONFIRM k a", test.want)
	}
}
