package regional

import (
	"slices"

	"github.com/quayside/tidemark/internal/hlc"
	"github.com/quayside/tidemark/internal/wire"
)

// Descent names one history of an origin's stream.
type Descent struct {
	// Epoch is the time of the origin's latest founding. Its later writes are stamped above it.
	Epoch hlc.Timestamp
	// earlier is the foundings before that which the other regions never confirmed, oldest first.
	// When it is full, the second makes way.
	earlier [6]hlc.Timestamp
	count   int
}

// then returns the descent after another founding.
func (d Descent) then(epoch hlc.Timestamp) Descent {
	if d.count == len(d.earlier) {
		copy(d.earlier[1:], d.earlier[2:])
		d.count--
	}
	d.earlier[d.count], d.count, d.Epoch = d.Epoch, d.count+1, epoch
	return d
}

// partsFrom returns a time after which this history may differ from one that was under another epoch.
func (d Descent) partsFrom(epoch hlc.Timestamp) hlc.Timestamp {
	foundings := append(d.earlier[:d.count:d.count], d.Epoch)
	index := slices.Index(foundings[:d.count], epoch)
	if index == 0 && d.count == len(d.earlier) {
		return foundings[0] // what followed it may have made way
	}
	return foundings[index+1]
}

func (d Descent) encode(w *wire.Writer) {
	w.Stamp(d.Epoch)
	w.Byte(byte(d.count))
	for _, epoch := range d.earlier[:d.count] {
		w.Stamp(epoch)
	}
}

func decodeDescent(r *wire.Reader) Descent {
	d := Descent{Epoch: r.Stamp(), count: int(r.Byte())}
	if d.count > len(d.earlier) {
		r.Fail()
		return Descent{}
	}
	for index := range d.count {
		d.earlier[index] = r.Stamp()
	}
	return d
}
