package regional

import (
	"testing"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/wire"
)

func historyOf(epoch, closed hlc.Timestamp, endings ...ending) ClosedLineage {
	lineage := (*Lineage)(nil).then(ending{final: true})
	for _, e := range endings {
		lineage = lineage.then(e)
	}
	var w wire.Writer
	lineage.Encode(&w)
	return Position{Epoch: epoch, Closed: closed}.ClosedLineage(DecodeLineage(wire.NewReader(w.Bytes)))
}

// Every history begins in epoch 10.
func TestWhichHistoryGaveUpWhich(t *testing.T) {
	recovered := historyOf(60, 90, ending{epoch: 10, closed: 50, final: true})
	var many []ending
	for epoch := range hlc.Timestamp(2 * maxEndings) {
		many = append(many, ending{epoch: 10 + epoch, closed: 10 + epoch})
	}
	for name, test := range map[string]struct {
		first, second             ClosedLineage
		firstGaveUp, secondGaveUp bool
	}{
		"the same epoch":                      {recovered, historyOf(60, 70, ending{epoch: 10, closed: 50, final: true}), false, false},
		"empty disks":                         {recovered, Position{}.ClosedLineage(nil), false, false},
		"a snapshot of what was kept":         {recovered, historyOf(10, 50), false, false},
		"a snapshot of more":                  {recovered, historyOf(10, 51), true, false},
		"more than an operator vouched for":   {historyOf(60, 90, ending{epoch: 10, closed: 50}), historyOf(10, 51), false, false},
		"a recovery that is yet to be seen":   {historyOf(60, 50, ending{epoch: 10, closed: 50, final: true}), historyOf(10, 70), false, false},
		"more than a second recovery kept":    {historyOf(70, 90, ending{epoch: 10, closed: 50, final: true}, ending{epoch: 60, closed: 30, final: true}), historyOf(10, 40), true, false},
		"a trusted restart with fast clocks":  {recovered, historyOf(900, 950, ending{epoch: 10, closed: 50}), true, false},
		"two recoveries that never met":       {recovered, historyOf(900, 950, ending{epoch: 10, closed: 40, final: true}), true, true},
		"a snapshot from too long ago":        {historyOf(200, 210, many...), historyOf(10, 11), true, false},
		"empty disks, and a lineage too long": {historyOf(200, 210, many...), Position{}.ClosedLineage(nil), false, false},
	} {
		if first, second := test.first.GaveUp(test.second), test.second.GaveUp(test.first); first != test.firstGaveUp || second != test.secondGaveUp {
			t.Errorf("%s: the first gave up the second: %v, and the second the first: %v", name, first, second)
		}
	}
}

// The origin's last write is from an epoch that both histories have forgotten, and its stream here is one recovery behind.
func TestAnOldLastWriteIsNotTakenForOneThatWasGivenUp(t *testing.T) {
	var lineage *Lineage
	const epochs = maxEndings + 2
	for epoch := range hlc.Timestamp(epochs) {
		lineage = lineage.then(ending{epoch: 100*epoch + 1, closed: 100*epoch + 50, final: true})
	}
	m := New(us, nil, 0)
	m.lineages[us], m.lastRevealed[us] = lineage, 10
	m.positions[us].Epoch, m.positions[us].Closed = 100*epochs+1, 100*epochs+50
	after := func(kept hlc.Timestamp) ClosedLineage {
		return Position{Epoch: 100*epochs + 101, Closed: 100*epochs + 150}.ClosedLineage(lineage.then(ending{epoch: 100*epochs + 1, closed: kept, final: true}))
	}
	if m.GivenUpBy(us, after(100*epochs+50)) {
		t.Error("a recovery that kept all of the stream makes the disks outdated")
	}
	if !m.GivenUpBy(us, after(100*epochs+20)) {
		t.Error("a recovery that kept less does not")
	}
}

// The strong log has heard of one recovery more than this stream has, and so has forgotten the epoch of an old token.
func TestAnOldTokenDoesNotReplaceALaterHistory(t *testing.T) {
	var lineage *Lineage
	const epochs = maxEndings + 2
	for epoch := range hlc.Timestamp(epochs) {
		lineage = lineage.then(ending{epoch: 100*epoch + 1, closed: 100*epoch + 50, final: true})
	}
	m := New(us, nil, 0)
	m.lineages[us] = lineage
	m.positions[us].Epoch, m.positions[us].Closed = 100*epochs+1, 100*epochs+50
	later := Position{Epoch: 100*epochs + 101, Closed: 100*epochs + 150}.ClosedLineage(lineage.then(ending{epoch: 100*epochs + 1, closed: 100*epochs + 50, final: true}))
	if news, isNews := m.NewsFor(later, us, 10); isNews {
		t.Errorf("the history that came to epoch %d is replaced by one that came to %d", later.Epoch(), news.Epoch())
	}
	if _, isNews := m.NewsFor(m.HistoryAt(us, 100*epochs-60), us, 100*epochs+10); !isNews {
		t.Error("an earlier history is not replaced by a later one")
	}
}
