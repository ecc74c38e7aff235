package consensus

import (
	"fmt"
	"os"
	"time"
)

func trialVariant() string {
	text, _ := os.ReadFile("/tmp/variant")
	if len(text) == 0 {
		return ""
	}
	return string(text[:1])
}

type trialSums struct {
	late            int
	trip, own, theirs time.Duration
}

func (g *Group) trialNote(d *download, last bool) {
	t := &d.trial
	t.trip += g.Peers.RoundTrip(d.from)
	t.own += g.Peers.DurableTrip(g.self)
	t.theirs += g.Peers.DurableTrip(d.from) - g.Peers.RoundTrip(d.from)
	if max(g.Peers.DurableTrip(g.self), g.Peers.DurableTrip(d.from)) > d.pace.bestTrip+tolerableDelay {
		t.late++
	}
	if !last || d.pages < 20 {
		return
	}
	text, _ := os.ReadFile("/tmp/variant")
	file, err := os.OpenFile("/tmp/pace.log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return
	}
	defer file.Close()
	n := float64(d.pages) * 1e6
	fmt.Fprintln(file, string(text), d.pages, g.Clock.Since(d.startedAt).Seconds(), float64(t.late)/float64(d.pages),
		float64(t.trip)/n, float64(t.own)/n, float64(t.theirs)/n)
}
