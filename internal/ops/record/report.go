package record

import (
	"fmt"
	"sync/atomic"
)

// Report takes the news of an export or import, from several goroutines at once. It may be read meanwhile.
type Report struct {
	// Log shows the user one line.
	Log func(format string, arguments ...any)

	Carried atomic.Int64
	// Same counts the keys that an import found to be there already, and Expired those whose deadline had passed.
	Same, Expired atomic.Int64
	// Writes counts an import's requests. It shows progress while only long streams are left.
	Writes atomic.Int64
	// Named counts what was not carried, including by an interrupted run that this one goes on from.
	Named atomic.Int64
}

// Failure is something that cannot be carried, or not all of it.
type Failure struct {
	What string
	Why  error
}

// KeyFailure quotes all of a key, so that no byte of it acts on a terminal.
func KeyFailure(key string, why error) Failure { return Failure{fmt.Sprintf("key %q", key), why} }

// Name tells the user of a failure.
func (r *Report) Name(failure Failure) {
	r.Named.Add(1)
	r.Log("not carried: %s: %v", failure.What, failure.Why)
}

// Resume tells the user that an interrupted run is taken up, which had named some failures.
func (r *Report) Resume(named int64) {
	r.Named.Add(named)
	r.Log("going on from an interrupted run, which had named %d that it could not carry", named)
}
