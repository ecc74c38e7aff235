package command

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
)

// SnapshotStep says what part a read of one key plays in a causal MGET. Package snapshot has the rules.
type SnapshotStep uint8

// The steps. Zero is for any other request.
const (
	// Look is a read that also says what it covers.
	Look SnapshotStep = iota + 1
	// PinKey also has its replica keep the key's state, and each change to it.
	PinKey
	// ReadPinned reads that state with only the changes that are within its token, and ends the pin.
	ReadPinned
)

// Pin names what one replica keeps after PinKey.
type Pin struct {
	Holder topology.NodeID
	Number uint64
}

// Coverage is what a Look or a PinKey finds, beside its reply.
type Coverage struct {
	// Covered is a past of which the reply includes every write to its key.
	Covered hlc.Vector
	Pin     Pin
}

// LongestPin bounds the life of a pin whose reader has failed, however long its timeout.
const LongestPin = 10 * time.Second

// ErrPinLost answers a ReadPinned whose pin is gone. A client sees it only if there is no time to pin again.
var ErrPinLost = Errorf(Overloaded, "a replica could not hold a key's past for this MGET; retry")

// ErrShardStopped refuses a request whose shard has had no leader in the region for longer than a failover takes.
// To a survey it also says that no holder seems to be working out of the node's hearing.
var ErrShardStopped = Errorf(NoQuorum, "no replica of this key in the region can serve the request now; retry, or run tidemark status")

// Survey returns a read whose response has a past that includes all that a key's shard had shown in the region
// before the read was sent, on any key. So has a WRONGTYPE.
func Survey(key []byte) Request {
	return Request{Command: Command{Operation: ValueLength, Key: key}, Level: Causal, Bare: true, Step: Look}
}

// IsSurvey reports whether Survey made the request.
func (q *Request) IsSurvey() bool { return q.Step == Look && q.Operation == ValueLength }

// WantsSnapshot reports whether the request is an MGET of more than one key that is causal, or eventual and of one slot.
func (q *Request) WantsSnapshot() bool {
	return q.Several && q.Operation == Get && (q.Level == Causal || q.Level == Eventual && q.OneSlot) && len(q.Arguments) > 1
}

func (p Pin) encode(w *wire.Writer) {
	w.Uint(uint64(p.Holder))
	w.Uint(p.Number)
}

func decodePin(r *wire.Reader) Pin { return Pin{Holder: topology.NodeID(r.Uint()), Number: r.Uint()} }
