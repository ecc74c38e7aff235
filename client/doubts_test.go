package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// In a long cut a write cannot be settled, and it is no less in doubt for that.
func TestADoubtIsNeverForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d doubts
		d.add("order-1")
		time.Sleep(24 * time.Hour)
		const others = 50_000
		for number := range others {
			d.add(fmt.Sprint("doubted-", number))
		}
		if !d.include("order-1") {
			t.Error("a refused repeat would say that the write never took effect")
		}
		mistaken := 0
		for number := range others {
			if d.include(fmt.Sprint("fresh-", number)) {
				mistaken++
			}
		}
		if mistaken > others/1000 {
			t.Errorf("%d of %d other ids count as in doubt", mistaken, others)
		}
	})
}
