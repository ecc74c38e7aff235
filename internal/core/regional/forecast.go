package regional

import (
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// A Forecast is a past that includes every write of a shard, once the commands on their way have been applied.
// It is for braids (replica/braid.go), which check afterwards that it was right.
type Forecast struct {
	// Clock is no earlier than any stamp, and Abroad has only the other regions' entries.
	Clock  hlc.Timestamp
	Abroad hlc.Vector
}

// stampsPerWrite allows for what expiry may write ahead of a client's command.
const stampsPerWrite = 3

// ForecastSpan is how far ahead a deadline may be, and still come due before the commands on their way are applied.
const ForecastSpan = time.Second

// Foreseeable reports false for a write that brings stamps of its own, or after which expiry may soon take one.
func Foreseeable(c *command.Command) bool {
	brief := c.Lifetime.Ends() && c.Lifetime.Milliseconds < ForecastSpan.Milliseconds()
	return !brief && c.Lifetime.Kind != command.Absolute && !c.Operation.ImportsCells()
}

// Forecast returns that of the commands so far. It reports false while later ones might have to wait.
func (m *Machine) Forecast() (forecast Forecast, plain bool) {
	forecast.Abroad = m.streams.admitted.Join(m.streams.written).Without(m.region)
	forecast.Clock = max(m.streams.clock, m.streams.written.Latest(), forecast.Abroad.Latest())
	_, anyGap := m.streams.Gaps()
	return forecast, !anyGap && !m.streams.Revealing() && !m.spans.Folding() && !m.repair.Copying() && !m.repair.standIn.active
}

// Foresee adds a command to a forecast, and reports false if it is of a rare kind whose effects are hard to tell.
func (m *Machine) Foresee(forecast *Forecast, encoded []byte) (plain bool) {
	var above hlc.Timestamp
	var past hlc.Vector
	stamps := stampsPerWrite
	switch r := wire.NewReader(encoded); r.Byte() {
	case writeCommand:
		above, past, _ = decodeWrite(r, &m.expected, &m.expectedAttempt)
		if !Foreseeable(&m.expected) {
			return false
		}
	case chainCommand:
		for plain = true; plain && r.More(); {
			plain = m.Foresee(forecast, r.Blob())
		}
		return plain
	case publishCommand:
		past, _, above = r.Vector(), r.Stamp(), r.Stamp()
	case coverCommand:
		above, past = r.Stamp(), r.Vector()
	case lapseCommand, sweepCommand, reclaimCommand:
		for r.Stamp(); r.More(); r.Blob() {
			stamps++
		}
	case receiveCommand, collectCommand:
		return true
	default:
		return false
	}
	forecast.Abroad = forecast.Abroad.Join(past.Without(m.region))
	forecast.Clock = max(forecast.Clock, above, past.Latest()) + hlc.Timestamp(stamps)
	return true
}
