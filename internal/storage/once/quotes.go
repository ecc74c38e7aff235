package once

import "bytes"

// quotes reports whether a row may hold a stored value. Each owner puts its own fields before the reply, so this looks anywhere.
func quotes(row []byte) bool { return hasBulkString(row) || hasWordedStep(row) }

// hasWordedStep looks for an error, or a status other than OK, within an array. A script, whose reply is always in
// its transaction's, may put any text in those.
func hasWordedStep(row []byte) bool {
	return bytes.Contains(row, []byte("\r\n-")) || bytes.Count(row, []byte("\n+")) > bytes.Count(row, []byte("\n+OK\r"))
}

// hasBulkString looks for the heading of one.
func hasBulkString(row []byte) bool {
	for {
		_, rest, found := bytes.Cut(row, []byte{'$'})
		if !found {
			return false
		}
		row = rest
		for len(row) > 0 && '0' <= row[0] && row[0] <= '9' {
			row = row[1:]
		}
		if len(row) < len(rest) && bytes.HasPrefix(row, []byte("\r\n")) {
			return true
		}
	}
}

// QuotesGoneAt returns the Generation by which every present reply that may quote a value has been forgotten.
// It reports false while the ledger has yet to be read after a restore.
func (l *Ledger) QuotesGoneAt() (number uint64, known bool) {
	known = l.current.unread == nil && l.previous.unread == nil
	switch {
	case l.current.quotes:
		return l.number + 2, known
	case l.previous.quotes:
		return l.number + 1, known
	}
	return l.number, known
}
