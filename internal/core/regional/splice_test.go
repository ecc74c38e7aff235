package regional

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/table"
)

// decoding counts the writes that are spliced, or lets none be.
type decoding struct {
	revealer
	always  bool
	spliced int
}

func (d *decoding) showEncoded(write *queuedWrite, rest wire.Reader, merging bool, effort *table.Effort) bool {
	shown := !d.always && d.revealer.showEncoded(write, rest, merging, effort)
	if shown {
		d.spliced++
	}
	return shown
}

func drawPlainWrite(t *testing.T, random *rand.Rand) []byte {
	key, value := fmt.Sprint("key", random.IntN(12)), strings.Repeat("7", 1<<random.IntN(16))
	choices := []string{"SET %s " + value, "SET %s 5", "INCRBY %s 100", "INCR %s", "DECRBY %s 70"}
	if random.IntN(8) == 0 {
		choices = []string{"DEL %s", "HSET %s field value", "EXPIRE %s 1000", "PERSIST %s", "SET %s 1 EX 1000"}
	}
	parsed, err := command.Parse(bytes.Fields(fmt.Appendf(nil, choices[random.IntN(len(choices))], key)))
	if err != nil {
		t.Fatal(err)
	}
	request := &command.Request{Command: parsed, Level: command.Causal}
	if random.IntN(2) == 0 {
		request.Once = fmt.Append(nil, random.Uint64())
	}
	return Write(request, version.Newest)
}

// Replicas of different releases share a log, so even the effort must be the same.
func TestSplicingLeavesWhatDecodingWould(t *testing.T) {
	spliced := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		speakers := []*Machine{servingMachine(t, us), servingMachine(t, eu)}
		quick, plain := servingMachine(t, ap), servingMachine(t, ap)
		counter := &decoding{revealer: quick.into}
		quick.into, plain.into = counter, &decoding{revealer: plain.into, always: true}
		announced := map[*Machine]int{}
		for _, listener := range []*Machine{quick, plain} {
			listener.cache.OnShown = func([]byte) { announced[listener]++ }
		}
		for step := range 200 {
			speaker, other := speakers[step%2], speakers[1-step%2]
			speaker.Apply(drawPlainWrite(t, random))
			if random.IntN(4) == 0 {
				other.revealFrom(speaker)
			}
			for _, listener := range []*Machine{quick, plain} {
				listener.revealFrom(speaker)
			}
			if !reflect.DeepEqual(quick.revealEffort, plain.revealEffort) || announced[quick] != announced[plain] {
				t.Fatalf("seed %d, step %d: the effort is %v, and not %v, or a change was not announced", seed, step, quick.revealEffort, plain.revealEffort)
			}
			if step%50 == 49 && !slices.Equal(checkpointOf(quick), checkpointOf(plain)) {
				t.Fatalf("seed %d, step %d: the checkpoints differ", seed, step)
			}
		}
		spliced += counter.spliced
	}
	if spliced < 1000 {
		t.Errorf("only %d writes were spliced", spliced)
	}
}

// revealFrom takes another region's writes, and reveals all that it can.
func (m *Machine) revealFrom(speaker *Machine) {
	m.Apply(Receive(speaker.batchFor(m)))
	m.Apply(Cover(0, hlc.Vector{hlc.Max, hlc.Max, hlc.Max}))
}

// checkpointOf returns the header and the rows of a checkpoint, which never becomes durable.
func checkpointOf(m *Machine) (parts []string) {
	var batch disk.Batch
	var header wire.Writer
	m.Checkpoint(&batch, &header)
	_, rows := batch.Settle(func() {})
	for row := range rows {
		parts = append(parts, fmt.Sprintf("%d %q %q", row.Action, row.Key, row.Value))
	}
	return append(parts, string(header.Bytes))
}

// A splice marks its key as folded, and would so hide what a span has for it.
func TestAKeyIsSplicedBeneathASpanOnlyOnceItHasBeenFolded(t *testing.T) {
	spanned, later, listener := servingMachine(t, us), servingMachine(t, eu), servingMachine(t, ap)
	counter := &decoding{revealer: listener.into}
	listener.into = counter
	later.do(t, "INCR", "views")
	spanned.Apply(Cover(later.clock, hlc.Vector{}))
	listener.revealFrom(spanned)
	listener.revealFrom(later)
	after := listener.Position(us).Revealed

	spanned.do(t, "INCRBY", "views", "100")
	target := spanned.clock
	later.Apply(Cover(target, hlc.Vector{}))
	listener.Apply(Receive(later.batchFor(listener)))
	applyAll([]*Machine{listener}, spanned.spansOf(after, target, 1<<20)...)
	listener.Apply(Cover(0, hlc.Vector{target, target}))
	for range 2 {
		later.do(t, "INCR", "views")
		listener.revealFrom(later)
	}
	if !listener.Folding() || counter.spliced != 1 {
		t.Errorf("%d of two writes were spliced, and folding is %v", counter.spliced, listener.Folding())
	}
	if reply := listener.do(t, "INCR", "views").Reply; string(reply) != ":104\r\n" {
		t.Errorf("the count is %q", reply)
	}
}
