package slot_test

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/slot"
)

func TestSlotsMatchRedis(t *testing.T) {
	const checkValue = 0x31c3 // of CRC-16/XMODEM
	for key, want := range map[string]int{
		"": 0, "123456789": checkValue, "foo": 12182, "bar": 5061, "somekey": 11058,
		"{foo}.cart": 12182, "a{foo}{bar}": 12182, "}a{bar}": 5061,
		"{foo": 13308, "a{{foo}}": 13308, "a{}{foo}": 700,
	} {
		if got := slot.Of([]byte(key)); got != want {
			t.Errorf("%q is in slot %d, want %d", key, got, want)
		}
	}
}

func TestEverySlotHasAKey(t *testing.T) {
	for number := range slot.Count {
		if got := slot.Of(slot.Key(number)); got != number {
			t.Fatalf("the key for slot %d is in %d", number, got)
		}
	}
}
