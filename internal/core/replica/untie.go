package replica

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/core/agreed"
	"github.com/quayside/tidemark/internal/core/ties"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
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
	*shardLogs
	publisher
	ties       func() *ties.Graph
	amendments func(past hlc.Vector) []agreed.Amendment

	made     delayed
	checking bool
	sending  task
	// word, unless its Through is zero, was true at takenAt, and stays so for as long as its era.
	word    agreed.Untying
	takenAt time.Duration
	takenIn era
}

func (u *untier) tick() {
	if u.agreed.Ties().Empty() {
		u.word = agreed.Untying{}
		return
	}
	u.checkTies()
	// With a gap, the region's past names writes that it may lack.
	if _, anyOpen := u.regional.Gaps(); anyOpen || u.sending.running {
		return
	}
	if u.word.Through != 0 && u.takenIn == u.era() {
		if u.Clock.Since(u.takenAt) < untieAfter {
			return
		}
		u.sendUntying()
	}
	through, shownIn := u.ties().ShownThrough()
	u.word = agreed.Untying{DoubtedIn: u.agreed.DoubtedIn(), Through: through, Past: shownIn.Join(u.regional.Visible())}
	u.takenAt, u.takenIn = u.Clock.Elapsed(), u.era()
}

// checkTies publishes those that this replica has not seen its region show.
func (u *untier) checkTies() {
	ripe := u.made.follow(u.agreed.Clock(), u.Clock.Elapsed(), checkTiesAfter)
	if u.checking {
		return
	}
	var keys [][]byte
	u.ties().Unshown(ripe, func(key []byte) bool {
		if len(keys) == 0 || !bytes.Equal(key, keys[len(keys)-1]) {
			keys = append(keys, key)
		}
		return len(keys) < mostTiesChecked
	})
	if u.checking = len(keys) > 0; u.checking {
		u.publishAll(keys, command.Eventual, func(bool) { u.checking = false })
	}
}

func (u *untier) sendUntying() {
	u.word.Barrier = u.barrierFor(u.word.Past)
	u.word.Amendments = u.amendments(u.word.Past.Join(u.accounted()))
	u.Counters["words to end ties"]++
	u.start(&u.sending, sweepWork, u.strongLog, u.word.Encode(), nil)
}
