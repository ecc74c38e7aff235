package wire

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
)

// LastReading writes a reading of the time, or nothing for the zero one. So no other field may follow it.
func (w *Writer) LastReading(reading hlc.Reading) {
	if reading == (hlc.Reading{}) {
		return
	}
	w.Stamp(reading.Earliest)
	w.Uint(uint64(reading.Latest - reading.Earliest))
	w.Bool(reading.Sure)
	w.Int(int64(reading.Lead))
	if reading.LogsGained && reading.Gained != 0 {
		w.Int(int64(reading.Gained))
	}
}

// LastReading reads what Writer.LastReading wrote.
func (r *Reader) LastReading() hlc.Reading {
	if !r.More() {
		return hlc.Reading{}
	}
	earliest := r.Stamp()
	reading := hlc.Reading{Earliest: earliest, Latest: earliest + r.ShortStamp(), Sure: r.Bool(), Lead: time.Duration(r.Int())}
	if r.More() {
		reading.Gained, reading.LogsGained = time.Duration(r.Int()), true
	}
	return reading
}
