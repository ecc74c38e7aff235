package service

import (
	"strings"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/wire"
	"github.com/quayside/tidemark/internal/ops/backup/archive"
)

// Verb says what a node is asked to do. Each may be repeated.
type Verb string

// The verbs, with the fields of a Message that each uses and those that its reply fills.
const (
	Layout   Verb = "LAYOUT"   // → Data: the shard map, as JSON; Cluster
	Limit    Verb = "LIMIT"    // Vector: of the restore so far → Until: for a step that is about to be sent
	Leftover Verb = "LEFTOVER" // Shard → Data: its Leftovers, as JSON
	Mark     Verb = "MARK"     // Shard → Vector, as in replica.Mark; Data: each region's status.Lineage, as JSON
	Settle   Verb = "SETTLE"   // Shard, Vector → Vector, as in replica.Settle; Data: Clocks, as JSON
	Freeze   Verb = "FREEZE"   // Shard, Session, Vector to include → Vector: what the image shows
	Cut      Verb = "CUT"      // Shard, Session, Vector: the cut → Vector: as much of it as the shard has
	Read     Verb = "READ"     // Shard, Session, Place → Data: a page; Place: of the next, or empty
	LookUp   Verb = "LOOKUP"   // Shard, Session, Data: a page of names → Data: a regional.Extent, and the first of those cells
	Release  Verb = "RELEASE"  // Shard, Session
	Import   Verb = "IMPORT"   // Data: a page; Vector to stamp above → Vector: of the writes
	Trimmed  Verb = "TRIMMED"  // Shard, Vector → Vector, as in replica.Trimmed
	Claim    Verb = "CLAIM"    // Session, Until → Session: the same if it has the claim, and otherwise zero
	Unclaim  Verb = "UNCLAIM"  // Session → Vector: of the claim's end

	// A LookUp of no names only keeps the session alive.

	// Watch comes before Freeze, at the same node.
	Watch              Verb = "WATCH"              // Shard, Session, Vector to settle
	ReadReservations   Verb = "READRESERVATIONS"   // as Read; each item has a key, an id and its row
	ImportReservations Verb = "IMPORTRESERVATIONS" // Session, Until; Data: such a page; Vector: of the restored keys
)

// Message is a request or its reply.
type Message struct {
	Shard   topology.ShardID
	Session uint64 // random, and chosen by the caller
	Vector  hlc.Vector
	Place   string
	Data    archive.Page
	// Cluster is the id of the only cluster that may carry out the request, or empty for any.
	// A program may stand still while another cluster is founded at the same addresses.
	Cluster string
	// Until is the last time at which a step with a ONCE id may take effect.
	Until hlc.Timestamp
	// Enough has a time only for a region that is left out. If the shard has been released there, a step waits for that
	// much of the region's stream, or for what has arrived, and not for all that Vector names.
	Enough hlc.Vector
	// MayAbstain makes a Settle as in replica.SettleOrAbstain.
	MayAbstain bool
	// Renewed is when an import of deadlines was begun again. Its writes are stamped above that, as well as above Vector.
	Renewed hlc.Timestamp
	// PageBytes asks a Read for a larger page than the usual.
	PageBytes int
	// Parts says what a Read does with a key whose parts go at different times.
	Parts Parts
}

// Parts is one of these. An earlier release asks for the first, and gives it whatever is asked.
type Parts uint8

const (
	// AsOne gives the whole key the last of its deadlines.
	AsOne Parts = iota
	// EachPart keeps them apart, as archive.Item.OfPart says.
	EachPart
	// LastingPart is AsOne, unless one part has no deadline. It then gives only that, after an item with all the deadlines.
	LastingPart
)

// Encode returns the message as one word of a command, or as a reply.
func (m Message) Encode() string {
	// The data may be megabytes, so it is copied only once, between what comes before and after it.
	var before, after wire.Writer
	before.Uint(uint64(m.Shard))
	before.Fixed(m.Session)
	before.Vector(m.Vector)
	before.String(m.Place)
	before.Count(len(m.Data))
	after.String(m.Cluster)
	after.Stamp(m.Until)
	after.Vector(m.Enough)
	after.Bool(m.MayAbstain)
	after.Stamp(m.Renewed)
	after.Count(m.PageBytes)
	after.Byte(byte(m.Parts))
	var whole strings.Builder
	whole.Grow(len(before.Bytes) + len(m.Data) + len(after.Bytes))
	whole.Write(before.Bytes)
	whole.Write(m.Data)
	whole.Write(after.Bytes)
	return whole.String()
}

// Decode reads what Encode wrote. The message shares its memory.
func Decode(encoded []byte) (Message, error) {
	r := wire.NewReader(encoded)
	m := Message{topology.ShardID(r.Uint()), r.Fixed(), r.Vector(), string(r.Blob()), r.Blob(), string(r.Blob()), 0, hlc.Vector{}, false, 0, 0, AsOne}
	if r.More() { // earlier releases send no more, and ignore the rest
		m.Until, m.Enough, m.MayAbstain, m.Renewed = r.Stamp(), r.Vector(), r.Bool(), r.Stamp()
	}
	if r.More() {
		m.PageBytes = int(min(r.Uint(), mostPageBytes))
	}
	if r.More() {
		m.Parts = Parts(r.Byte())
	}
	return m, r.Err()
}
