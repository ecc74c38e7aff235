// Package history owns the record of what clients sent and got back, and of
// the faults that were in force meanwhile. It is plain data: a real cluster and
// a simulated one leave the same kind of record, and a saved one can be checked again.
//
// All times are read from one monotonic clock that starts at zero.
package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
)

// History is the record of one run.
type History struct {
	// Operations[i].ID is i.
	Operations []Operation `json:"-"`
	Ledgers    Ledgers     `json:"ledgers,omitzero"`
	Bank       Bank        `json:"bank,omitzero"`
	Faults     []Fault     `json:"faults"`
	// FaultsUnknown means that Faults is incomplete, so that no failed or slow
	// request can be held against the store.
	FaultsUnknown bool `json:"faults_unknown,omitempty"`
	// Leases means that expiry went by leases throughout, so that no write destroyed a key or waited for another region.
	Leases bool `json:"leases,omitempty"`
	// Rulings means that version 6 was active at some time, under which a PERSIST of a key that exists is a write whatever it answers.
	// No node had it before RulingsFrom.
	Rulings     bool          `json:"rulings,omitempty"`
	RulingsFrom time.Duration `json:"rulings_from,omitempty"`
	// Quiet is when the last fault and the last write had both ended.
	Quiet time.Duration `json:"quiet"`
	// Losses are the times at which a region's disks were destroyed or struck. The store's own writes, by which keys
	// expire, may have been lost then, as any others. Only one who can see every disk may say so.
	Losses []time.Duration `json:"losses,omitempty"`
	// Clocks is empty, or else in order of time from zero on. Only one who knows the true time may give it.
	Clocks []ClockSpread `json:"clocks,omitempty"`
}

// ClockSpread is the most that any wall clock has been ahead so far, plus the most that any has been behind.
// It never shrinks, since timestamps keep an error after its clock has been set right.
type ClockSpread struct {
	From   time.Duration `json:"from"`
	Spread time.Duration `json:"spread"`
}

// MayHaveCome reports whether, at a true time, the clocks' errors let the store take a deadline to have come.
func (h *History) MayHaveCome(deadline, at time.Duration) bool {
	for _, clocks := range slices.Backward(h.Clocks) {
		if clocks.From <= at {
			return deadline <= at+clocks.Spread
		}
	}
	return true
}

// LostBetween reports whether there was such a loss in a span of time.
func (h *History) LostBetween(from, until time.Duration) bool {
	return slices.ContainsFunc(h.Losses, func(at time.Duration) bool { return from <= at && at <= until })
}

// Operation is one attempt at one request. A retry is another Operation with
// the same Once.
type Operation struct {
	ID     int           `json:"id"`
	Client int           `json:"client"`
	Region string        `json:"region"`
	Node   string        `json:"node"`
	Level  command.Level `json:"level"`
	// Words are the command, in capitals, then its key and arguments.
	Words []string `json:"words"`
	Once  string   `json:"once,omitempty"`
	// Bare marks a command sent with no level and token. A causal one must include every write
	// to its key that its region had acknowledged or shown before it was sent.
	Bare bool `json:"bare,omitempty"`
	// Fresh, unless zero, is a read's bound. It must include every write to its key that was acknowledged,
	// in any region, more than this long before it was sent.
	Fresh time.Duration `json:"fresh,omitempty"`
	// Snapshot, unless zero, is shared by the GETs that stand for the keys of one causal MGET.
	Snapshot int `json:"snapshot,omitempty"`
	// Carries lists the earlier, answered operations whose tokens were sent.
	Carries []int         `json:"carries,omitempty"`
	Timeout time.Duration `json:"timeout"`
	// Final marks the last reads of a key, after Quiet: an eventual one from
	// each holder, and perhaps a strong one. They must all agree.
	Final bool `json:"final,omitempty"`
	// DestroyedAt, unless zero, is when the last copy of this causal or eventual write was destroyed or struck.
	// Only one who can see every disk may say so. From then on nobody is owed the write, and nobody may be shown it.
	DestroyedAt time.Duration `json:"destroyed_at,omitempty"`
	// CopiesDestroyedAt names the other regions that a destroyed write had reached, and when each last lost its copy.
	CopiesDestroyedAt map[string]time.Duration `json:"copies_destroyed_at,omitempty"`
	// RedoneAt, unless zero, is when this causal or eventual write took effect although another attempt with its
	// ONCE id had done so before. The attempts that share a RedoneAt are a write of their own, with its own
	// DestroyedAt. Only one who can see every log may say so.
	RedoneAt time.Duration `json:"redone_at,omitempty"`

	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	Outcome
}

// Outcome is what came back: a reply, or an error.
type Outcome struct {
	Reply       string `json:"reply,omitempty"` // the command's own reply, in RESP2
	TokenLength int    `json:"token_length,omitempty"`
	Error       string `json:"error,omitempty"` // its first word is its class
}

// The classes of error that a recorder reports when the store said nothing.
const (
	Unsent = "UNSENT" // no connection could be made, so the request never left
	Lost   = "LOST"   // the request left and no reply came
)

// Answered reports whether the request succeeded.
func (o Outcome) Answered() bool { return o.Error == "" }

// Class returns the first word of the error.
func (o Outcome) Class() string {
	class, _, _ := strings.Cut(o.Error, " ")
	return class
}

// InDoubt reports whether a write with this outcome may take effect, now or later.
func (o Outcome) InDoubt() bool {
	return o.Class() == string(command.Unknown) || o.Class() == Lost
}

// Refused reports whether the attempt had no effect and never will.
func (o Outcome) Refused() bool { return !o.Answered() && !o.InDoubt() }

// Key returns the key that the operation is about.
func (o Operation) Key() string { return o.Words[1] }

// String gives the operation as one line of a counterexample.
func (o Operation) String() string {
	var line strings.Builder
	fmt.Fprintf(&line, "#%d %.3f-%.3fs client %d at %s: %s", o.ID, o.Call.Seconds(), o.Return.Seconds(), o.Client, o.Node, o.Level)
	if o.Bare {
		line.WriteString(" bare")
	}
	if o.Fresh != 0 {
		fmt.Fprintf(&line, " FRESH %v", o.Fresh)
	}
	if len(o.Carries) > 0 {
		fmt.Fprintf(&line, " token of %v", o.Carries)
	}
	if o.Once != "" {
		fmt.Fprintf(&line, " ONCE %s", o.Once)
	}
	result := o.Error
	if reply, err := ParseReply(o.Reply); err == nil {
		result = reply.String()
	} else if o.Answered() {
		result = fmt.Sprintf("%q", o.Reply)
	}
	fmt.Fprintf(&line, " %s -> %s", strings.Join(o.Words, " "), result)
	if o.Final {
		line.WriteString(" (final)")
	}
	if o.RedoneAt > 0 {
		fmt.Fprintf(&line, " (redone at %.3fs)", o.RedoneAt.Seconds())
	}
	if o.DestroyedAt > 0 {
		fmt.Fprintf(&line, " (destroyed at %.3fs)", o.DestroyedAt.Seconds())
	}
	return line.String()
}

// Fault is a spell of trouble, and what the store still owes its clients during it.
type Fault struct {
	What string `json:"what"`
	// The fault is wholly in force from Start to End.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// A request may fail from Began, when work on causing the fault began,
	// until Grace after Start; and from End until Grace after Mended, when
	// work on ending it was done. Began and Mended may be left zero.
	// One that needs only its own region has no such excuse, unless a machine there is Down.
	Began  time.Duration `json:"began"`
	Mended time.Duration `json:"mended"`
	Grace  time.Duration `json:"grace"`

	// Down need not answer at all.
	Down Places `json:"down,omitempty"`
	// Weakened need not answer strong requests.
	Weakened Places `json:"weakened,omitempty"`
	// Stranded cannot reach a majority, and must not answer strong requests.
	Stranded Places `json:"stranded,omitempty"`
	// Unproven cannot show that their disks have not gone back, and must answer nothing.
	Unproven Places `json:"unproven,omitempty"`
	// Apart are regions that may not be exchanging writes with the rest, so that a token need not cross between the two sides.
	Apart Places `json:"apart,omitempty"`
}

// Places lists regions and nodes by name.
type Places []string

// Include reports whether the operation was sent to one of the places.
func (p Places) Include(operation *Operation) bool {
	return slices.Contains(p, operation.Region) || slices.Contains(p, operation.Node)
}
