package once

import (
	"bytes"
	"strconv"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

// Copied begins the name of a reply that has been copied from another ledger.
const Copied = 0xfe

// quoting says which of a generation's replies may hold a stored value.
type quoting struct{ any, copied bool }

func (q quoting) join(other quoting) quoting {
	return quoting{q.any || other.any, q.copied || other.copied}
}

// quotingOf takes the timestamp of the write that has this row, or zero if that is not known.
func (l *Ledger) quotingOf(id, row []byte, written hlc.Timestamp) quoting {
	if l.stamped {
		written = wire.NewReader(row).Stamp()
	}
	found := quotes(row, written)
	return quoting{found, found && len(id) > 0 && id[0] == Copied}
}

// Stamped tells a new ledger that each of its rows begins with the timestamp of its write.
func (l *Ledger) Stamped() { l.stamped = true }

// quotes reports whether a row may hold a stored value. Each owner puts its own fields before the reply, so this looks anywhere.
func quotes(row []byte, written hlc.Timestamp) bool {
	for size, rest, found := cutHeading(row, '$'); found; size, rest, found = cutHeading(rest, '$') {
		if size > len(rest) || !isOwnEntryID(rest[:size], written) {
			return true
		}
	}
	_, steps, found := cutHeading(row, '*')
	return found && hasWordedStep(steps)
}

// hasWordedStep looks for an error, or a status other than OK, within an array. A script, whose reply is always in
// its transaction's, may put any text in those.
func hasWordedStep(steps []byte) bool {
	for line := range bytes.Lines(steps) {
		if line[0] == '-' || (line[0] == '+' && string(line) != "+OK\r\n") {
			return true
		}
	}
	return false
}

// cutHeading finds the first heading of some type, and returns its number and what follows it.
func cutHeading(row []byte, kind byte) (number int, rest []byte, found bool) {
	for {
		if _, row, found = bytes.Cut(row, []byte{kind}); !found {
			return 0, nil, false
		}
		rest = skipDigits(row)
		if digits := row[:len(row)-len(rest)]; len(digits) > 0 && bytes.HasPrefix(rest, []byte("\r\n")) {
			number, _ = strconv.Atoi(string(digits)) // the greatest, if it is too great
			return number, rest[2:], true
		}
	}
}

func skipDigits(text []byte) []byte { return bytes.TrimLeft(text, "0123456789") }

// isOwnEntryID recognises XADD's reply, which is the write's own time and so was never a stored value.
func isOwnEntryID(text []byte, written hlc.Timestamp) bool {
	const perMillisecond, mostSequenceDigits = 1000, 4
	var room [24]byte
	sequence, found := bytes.CutPrefix(text, append(strconv.AppendUint(room[:0], uint64(written/perMillisecond), 10), '-'))
	return found && written > 0 && len(sequence) <= mostSequenceDigits && len(skipDigits(sequence)) == 0
}

// QuotesGoneAt returns the Generation by which every present reply that may quote a value has been forgotten, or else
// every such reply that was copied. It reports false while the ledger has yet to be read after a restore.
func (l *Ledger) QuotesGoneAt(onlyCopied bool) (number uint64, known bool) {
	known = l.current.unread == nil && l.previous.unread == nil
	has := func(g *generation) bool { return g.quoting.copied || (g.quoting.any && !onlyCopied) }
	switch {
	case has(&l.current):
		return l.number + 2, known
	case has(&l.previous):
		return l.number + 1, known
	}
	return l.number, known
}

// Quotes reports whether an erasure would wait for the ledger to age.
func (l *Ledger) Quotes() bool { return l.current.quoting.any || l.previous.quoting.any }

// Prefix is that of the ledger's rows.
func (l *Ledger) Prefix() []byte { return l.space.Prefix }
