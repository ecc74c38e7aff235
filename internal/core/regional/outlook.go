package regional

import (
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// An Outlook says what a machine's streams would hold if it applied some more entries, without applying them.
// A log that has no leader cannot know which of its last entries are committed, and yet must be compared with other regions' streams.
//
// Other regions' writes come with their stamps. Local ones get theirs only as they are applied, so for those it keeps an upper bound,
// which follows the streams' clock to within a few microseconds for each command.
type Outlook struct {
	region hlc.Region
	term   uint64
	// clock is no earlier than any local write's stamp.
	clock, lease hlc.Timestamp
	received     hlc.Vector

	// Reused from one write to the next.
	command command.Command
}

// stampsInWrite allows for a write, and for the mark and the retraction of remnants that may come before it.
const stampsInWrite = 3

// Outlook starts one from the present state.
func (m *Machine) Outlook() *Outlook {
	s := &m.streams
	o := &Outlook{region: m.region, term: s.term, lease: s.lease}
	o.clock = max(s.clock, s.written.Latest(), s.LastWrite(m.region), m.Latest())
	for _, origin := range m.region.Others() {
		o.received[origin] = s.LastWrite(origin)
	}
	return o
}

// Received returns the last write of each other region's that has come here.
func (o *Outlook) Received() hlc.Vector { return o.received }

// Lacks reports whether this region's own stream would surely end before a write that another region has Received.
func (o *Outlook) Lacks(received hlc.Vector) bool { return received[o.region] > o.clock }

// Begin is as in Machine. An entry's clock is later than every write that has been received, so it covers the past of any key.
func (o *Outlook) Begin(term uint64, encoded []byte) {
	p := decodePreamble(encoded)
	if term != o.term {
		o.term, o.clock = term, max(o.clock, o.lease)
	}
	o.clock = max(o.clock, p.clock)
	o.lease = max(o.lease, p.lease)
}

// Apply is as in Machine, and never fails.
func (o *Outlook) Apply(encoded []byte) error {
	r := wire.NewReader(encoded)
	kind := r.Byte()
	switch kind {
	case writeCommand:
		above, _, _ := decodeWrite(r, &o.command)
		o.stamp(above, stampsInWrite)
	case chainCommand:
		for r.More() {
			_ = o.Apply(r.Blob())
		}
	case publishCommand, bundleCommand:
		basis, stamps := decodeBasis(r), stampsInWrite
		if kind == bundleCommand {
			stamps += r.Count() // each key may be marked
		}
		o.stamp(max(basis.Vector.Latest(), basis.StrongClock), stamps)
	case coverCommand:
		o.stamp(r.Stamp(), 1)
	case lapseCommand, retractRemnantsCommand, reclaimCommand:
		for r.Stamp(); r.More(); r.Blob() {
			o.stamp(0, 1)
		}
	case receiveCommand:
		o.receive(DecodeBatch(r))
	case acrossGapsCommand:
		r.Uint()
		_ = o.Apply(r.Rest())
	case renewCommand:
		o.stamp(r.Stamp(), 1)
	case trustCommand:
		r.Uint()
		o.stamp(r.Stamp(), 1)
	case resumeCommand:
		o.stamp(0, 1)
	case redoCommand:
		o.stamp(0, 1+r.Remaining()) // which is more than it has keys
	}
	return nil
}

func (o *Outlook) stamp(above hlc.Timestamp, count int) {
	o.clock = max(o.clock, above) + hlc.Timestamp(count)
}

// receive counts a batch that the machine would refuse too. Its origin had committed it all the same.
func (o *Outlook) receive(batch Batch) {
	for records := wire.NewReader(batch.Records); records.More() && batch.Origin != o.region; {
		write := decodeStreamed(wire.NewReader(records.Blob()))
		o.received[batch.Origin] = max(o.received[batch.Origin], write.vector[batch.Origin])
	}
}
