package agreed

import (
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/version"
	"github.com/quayside/tidemark/internal/storage/reservation"
)

// The step has no id here, which is as if that had been forgotten.
func TestAnOverdueImportBringsBackNoReservation(t *testing.T) {
	s := openShop(t)
	s.gets("SET k 6", "+OK")
	row := reservation.Row{State: reservation.Held, Amount: 4, Due: s.Clock().Add(time.Hour)}
	until := s.Clock() + 10
	imported := command.Command{
		Operation: command.ImportReservations, Key: []byte("k"), Arguments: [][]byte{[]byte("a"), row.Append(nil)}, Number: int64(until),
	}
	step := Execute(&command.Request{Command: imported}, Offer{Delta: cell.Delta{Key: imported.Key}}, 0, Barrier{Epoch: 1}, version.Newest)
	s.Apply(step)
	s.gets("RELEASE k a", ":1")
	for s.Clock() <= until {
		s.gets("INCRBY k 0", ":10")
	}
	s.Apply(step)
	s.gets("RELEASE k a", ":0")
	s.gets("INCRBY k 0", ":10")
}
