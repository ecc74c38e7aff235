package agreed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/consensus/recovery"
	"github.com/quayside/tidemark/internal/core/regional"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// sale is a transaction that writes the stock and reads another key. Its stamps are the first region's.
type sale struct {
	other          string
	token, through hlc.Timestamp
	fenced         bool
}

func (l *timedLog) sell(s sale) Outcome {
	request := l.parse(strings.Fields("ATOMIC 2 DECR {m}stock 2 GET {m}" + s.other))
	request.Past.Vector[0] = s.token
	other, barrier := []byte("{m}"+s.other), Barrier{Epoch: 2}
	if s.fenced {
		barrier.Epoch = 0
	}
	var others OtherOffers
	others.Add(other, EncodeOther(Offer{Delta: cell.Delta{Key: other}}), Receipts{})
	coverage := Coverage{Keys: []CoveredKey{{request.Key, hlc.Vector{s.through}}, {other, hlc.Vector{s.through}}}}
	l.beginEntry()
	l.Apply(coverage.Before(others.Before(Execute(request, Offer{Delta: cell.Delta{Key: request.Key}}, 0, barrier, version.Newest))))
	return l.Outcome()
}

// withKeptViews has the stock's past at 20, and the views covered that far.
func withKeptViews(t *testing.T) *timedLog {
	l := newTimedLog(t)
	l.sell(sale{other: "views", token: 10, through: 10})
	if !l.sell(sale{other: "views", through: 5}).Uncovered {
		t.Fatal("a transaction ran that lacked some of the stock's past")
	}
	l.sell(sale{other: "views", token: 20, through: 30})
	return l
}

func TestATransactionNeedNotBringWhatAnEarlierOneHasMerged(t *testing.T) {
	l := withKeptViews(t)
	for _, replica := range []*timedLog{l.reopen(l.save(), 64<<20), l} {
		if outcome := replica.sell(sale{other: "views", through: 5}); outcome.Reply == nil {
			t.Errorf("it gave %+v", outcome)
		}
	}
}

func TestCoverageIsKeptNoFurtherThanIsSure(t *testing.T) {
	for name, doubt := range map[string]func(*timedLog){
		"beyond the pasts": func(l *timedLog) { l.sell(sale{other: "orders", token: 25, through: 25}) },
		"of a refused offer": func(l *timedLog) {
			l.sell(sale{other: "orders", token: 40, through: 40})
			l.sell(sale{other: "views", through: 40, fenced: true})
		},
		"after a fence":       func(l *timedLog) { l.Apply(Fence(hlc.Vector{1})) },
		"after a write-off":   func(l *timedLog) { l.Apply(WriteOff(regional.WriteOffs{0, 1})) },
		"after a recovery":    func(l *timedLog) { l.Recovered(2, recovery.Doubt{}) },
		"after a new history": func(l *timedLog) { l.amend([]Amendment{{Origin: 1}}) },
	} {
		l := withKeptViews(t)
		doubt(l)
		if outcome := l.sell(sale{other: "views", through: 5}); !outcome.Uncovered {
			t.Errorf("%s, it gave %+v", name, outcome)
		}
	}
}

func TestAKeyInUseKeepsItsCoverageAmongManyThatFallShort(t *testing.T) {
	l := withKeptViews(t)
	for cart := range 10 * mostKeptKeys {
		l.sell(sale{other: fmt.Sprint("cart", cart), through: 5})
		if outcome := l.sell(sale{other: "views", through: 5}); outcome.Reply == nil {
			t.Fatalf("after %d others it gave %+v", cart, outcome)
		}
	}
	if len(l.kept) != mostKeptKeys {
		t.Errorf("%d keys are kept", len(l.kept))
	}
}
