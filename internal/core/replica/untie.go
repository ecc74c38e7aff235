package replica

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/model/command"
)

const (
	// checkTiesAfter gives a bundle from another region time to arrive, so that it is seldom published twice.
	checkTiesAfter = 250 * time.Millisecond
	// untieAfter does so for the past that ends some ties. Neither the barrier nor a publication then waits for that.
	untieAfter = 200 * time.Millisecond
	// mostTiesChecked bounds a round, most of whose keys usually lack nothing.
	mostTiesChecked = 4 * roundKeys
)

// untier ends the ties that the region shows, by rule 2 of package ties. It runs on the regional leader.
type untier struct {
	made              delayed
	checking, sending bool
	// word, unless its Through is zero, was true at takenAt, and stays so for as long as its era.
	word    agreed.Untying
	takenAt time.Duration
	takenIn era
}

func (r *Replica) untie() {
	u := &r.untier
	if r.agreed.Ties().Empty() {
		u.word = agreed.Untying{}
		return
	}
	r.checkTies()
	// With a gap, the region's past names writes that it may lack.
	if _, anyOpen := r.regional.Gaps(); anyOpen || u.sending {
		return
	}
	if u.word.Through != 0 && u.takenIn == r.era() {
		if r.Clock.Since(u.takenAt) < untieAfter {
			return
		}
		r.sendUntying()
	}
	past := r.regional.Visible()
	u.word = agreed.Untying{DoubtedIn: r.agreed.DoubtedIn(), Through: r.ties().ShownThrough(), Past: past}
	u.takenAt, u.takenIn = r.Clock.Elapsed(), r.era()
}

// checkTies publishes those that this replica has not seen its region show.
func (r *Replica) checkTies() {
	u := &r.untier
	ripe := u.made.follow(r.agreed.Clock(), r.Clock.Elapsed(), checkTiesAfter)
	if u.checking {
		return
	}
	var keys [][]byte
	r.ties().Unshown(ripe, func(key []byte) bool {
		if len(keys) == 0 || !bytes.Equal(key, keys[len(keys)-1]) {
			keys = append(keys, key)
		}
		return len(keys) < mostTiesChecked
	})
	if u.checking = len(keys) > 0; u.checking {
		r.publishAll(keys, command.Eventual, func(bool) { u.checking = false })
	}
}

func (r *Replica) sendUntying() {
	u := &r.untier
	u.word.Barrier = r.barrierFor(u.word.Past)
	u.word.Amendments = r.amendments(u.word.Past.Join(r.accounted()))
	u.sending = true
	r.Counters["words to end ties"]++
	r.submitInBackground(sweepWork, r.strongLog, u.word.Encode(), func(bool) { u.sending = false })
}
