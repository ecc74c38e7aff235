package agreed

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/storage/disk"
	"github.com/quayside/tidemark/internal/storage/disk/memory"
	"github.com/quayside/tidemark/internal/storage/table"
)

func TestWhatTheLogsVersionLacksIsRefused(t *testing.T) {
	m, space := New(table.NewCache(1<<20, table.Secrets{}, nil), time.Minute), disk.Space{Reader: memory.New()}
	if err := m.Restore(space, nil); err != nil {
		t.Fatal(err)
	}
	request := &command.Request{Command: command.Command{Operation: command.Delete, Key: []byte("k")}}
	var own wire.Writer
	request.Command.Encode(&own)
	unknownOperation := Execute(request, Offer{Heard: evaluate.CaughtUp}, 0, Barrier{Epoch: 1}, version.Newest)
	unknownOperation[len(unknownOperation)-len(own.Bytes)] = 0xf0
	for _, encoded := range [][]byte{nil, {settleCommand}, {0xf0, 1}, unknownOperation} {
		if err := m.Apply(encoded); err == nil || !m.Outcome().Refused {
			t.Errorf("%v gave %v and %+v", encoded, err, m.Outcome())
		}
	}

	var header wire.Writer
	m.Summarize(&header)
	if m.Check(space, header.Bytes) != nil || m.Check(space, header.Bytes[:len(header.Bytes)-1]) == nil {
		t.Error("Check does not tell a whole header from one that is cut short")
	}
}

// The attempt that was sent first is the one that arrives after the upgrade.
func TestAStrongAttemptFromBeforeVersion4DoesNotFollowItsRepeat(t *testing.T) {
	m := emptyMachine(t)
	m.beginEntry()
	increment := command.Command{Operation: command.Increment, Key: []byte("n"), Number: 1}
	request := &command.Request{Command: increment, Once: []byte("id"), User: "shop"}
	offer := Offer{Delta: cell.Delta{Key: request.Key}}
	m.Apply(Execute(request, offer, 0, Barrier{Epoch: 1}, version.Fourth))
	first := string(m.Outcome().Reply)
	m.Apply(Execute(request, offer, 0, Barrier{Epoch: 1}, version.Third))
	if late := m.Outcome(); first != ":1\r\n" || !late.Refused {
		t.Errorf("the attempts got %q and %+v", first, late)
	}
}
