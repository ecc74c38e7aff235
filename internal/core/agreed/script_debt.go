package agreed

import "time"

// scriptDebt is the time that a log's scripts have lately cost by what they wrote. It is part of the state, from version.Sixth.
//
// A request of a few bytes can write megabytes, and nobody knows that until it has run. By then hundreds more may be in the
// log, admitted at the price of its last run. So while the debt is high, the log runs no script that may write. Each is
// sent again, and its coordinator's ration then knows the price. Ordinary scripts add nothing to the debt.
type scriptDebt time.Duration

const (
	// freeScriptBytes is what each script may write beyond its arguments for nothing, counted as the limits do.
	freeScriptBytes = 8 << 10
	// scriptedByte is about what one more costs a replica, to write in both logs and to publish.
	scriptedByte = 60 * time.Nanosecond
	// scriptCredit is the debt that holds nothing back, and mostScriptDebt leaves a request time to be sent again.
	scriptCredit   = scriptDebt(20 * time.Millisecond)
	mostScriptDebt = scriptDebt(400 * time.Millisecond)
)

// add takes what a transaction's scripts have written. The request's own bytes were priced beforehand.
func (d *scriptDebt) add(writtenBytes, requestBytes, scripts int) {
	excess := max(0, writtenBytes-requestBytes-scripts*freeScriptBytes)
	*d = min(*d+scriptDebt(time.Duration(excess)*scriptedByte), mostScriptDebt)
}

// repay goes by the time between entries, and not by stamps, which stand still after a clock has been ahead.
func (d *scriptDebt) repay(elapsed time.Duration) { *d = max(0, *d-scriptDebt(max(0, elapsed))) }

func (d scriptDebt) holdsBack() bool { return d > scriptCredit }
