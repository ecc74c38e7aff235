package command

// Limits on a reservation.
const (
	MaxReservationIDBytes = 64
	// MaxReservationMilliseconds is a hundred years, which keeps all arithmetic on deadlines far from overflow.
	MaxReservationMilliseconds = 100 * 365 * 24 * 60 * 60 * 1000
)

// parseReserve reads "id n PX ms".
func parseReserve(c *Command, words [][]byte) *Error {
	var upper Keyword
	if string(upper.Of(words[2])) != "PX" {
		return Errorf(Invalid, "syntax error; write RESERVE key id n PX milliseconds")
	}
	amount, err := ParseInteger(words[1])
	if err != nil {
		return err
	}
	if amount < 1 {
		return Errorf(Invalid, "the number to reserve must be at least 1")
	}
	milliseconds, err := ParseInteger(words[3])
	if err != nil {
		return err
	}
	if milliseconds < 1 || milliseconds > MaxReservationMilliseconds {
		return Errorf(Invalid, "invalid expire time in 'reserve' command; PX takes from 1 millisecond to 100 years")
	}
	c.Number = amount
	c.Upper = milliseconds
	return parseReservationID(c, words[:1:1])
}

func parseReservationID(c *Command, words [][]byte) *Error {
	if size := len(words[0]); size == 0 || size > MaxReservationIDBytes {
		return Errorf(Invalid, "a reservation's id has 1 to %d bytes, and this has %d", MaxReservationIDBytes, size)
	}
	c.Arguments = words
	return nil
}
