package world

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAgendaOrdersByTimeThenArrival(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var a agenda
	var last event
	for range 10_000 {
		if len(a.events) == 0 || random.IntN(5) < 3 {
			a.add(last.at+time.Duration(random.IntN(20)), nil)
			continue
		}
		next := a.take()
		if !last.before(&next) {
			t.Fatalf("%+v came after %+v", next, last)
		}
		last = next
	}
}
