package command

import "time"

// MaxFresh is the greatest bound that FRESH takes.
const MaxFresh = 365 * 24 * time.Hour

// ParseFresh reads the milliseconds after FRESH. It gives a nanosecond for zero, which in a Request means no bound.
func ParseFresh(word []byte) (time.Duration, *Error) {
	milliseconds, err := ParseInteger(word)
	if err != nil || milliseconds < 0 || milliseconds > MaxFresh.Milliseconds() {
		return 0, Errorf(Invalid, "FRESH must be 0 to %d milliseconds", MaxFresh.Milliseconds())
	}
	return max(time.Duration(milliseconds)*time.Millisecond, time.Nanosecond), nil
}

// CheckFresh refuses a request that asks for freshness and cannot have it.
func (q *Request) CheckFresh() *Error {
	switch {
	case q.Fresh == 0:
		return nil
	case q.Level == Strong:
		return Errorf(Invalid, "FRESH cannot follow STRONG; send the read as CAUSAL or EVENTUAL")
	case q.Operation.Writes() || q.Operation.SpansShard():
		return Errorf(Invalid, "FRESH is only for a read that names its keys")
	}
	return nil
}

// FreshSince returns the monotonic time before which all acknowledged writes are owed to a fresh read, given a reading
// of that clock from after the request arrived. It allows for a clock that runs 1% slow.
func (q *Request) FreshSince(arrivedBy time.Duration) time.Duration {
	return arrivedBy - q.Fresh/100*99
}
