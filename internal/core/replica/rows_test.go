package replica

import "testing"

func TestAFamilyEndsWithItsKey(t *testing.T) {
	const regionalTable, agreedTable = "\x00\x07\x00\x00\x00\x00\x02bt\x81\x01k", "\x00\x07\x01\x00\x00\x00\x02bt"
	for _, row := range []struct{ family, rest string }{
		{regionalTable + "\x00\x04cart", "fhat"},
		{agreedTable + "\x00\x04cart", "fhat"},
		{agreedTable + "\x00\x00", "e1"},
		{"\x00\x07\x01\x00\x00\x00\x02bo\x00\x01an id", ""},
	} {
		whole := []byte(row.family + row.rest)
		// A store also asks about the starts of keys, which it uses as bounds.
		for size := range len(whole) + 1 {
			if got := Family(whole[:size]); got != min(size, len(row.family)) {
				t.Errorf("the family of %q is its first %d bytes", whole[:size], got)
			}
		}
	}
}

func TestOnlyBacklogsAndSpansAreQueues(t *testing.T) {
	const regionalMachine, agreedMachine = "\x00\x07\x00\x00\x00\x00\x02b", "\x00\x07\x01\x00\x00\x00\x02b"
	for _, row := range []struct{ queue, rest string }{
		{regionalMachine + "s\x02", "a stamp"},
		{regionalMachine + "m\x81\x01b", "\x00\x00\x00\x09"},
		{"", regionalMachine + "t\x01oan id"},
		{"", regionalMachine},
		{"", agreedMachine + "s\x02a stamp"},
	} {
		if got := Queue([]byte(row.queue + row.rest)); got != len(row.queue) {
			t.Errorf("the queue of %q is its first %d bytes", row.queue+row.rest, got)
		}
	}
}
