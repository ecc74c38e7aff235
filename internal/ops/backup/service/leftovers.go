package service

import (
	"context"
	"encoding/json"
	"time"

	"github.com/quayside/tidemark/internal/core/replica"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/storage/schedule"
)

// Leftovers is what a shard has that no SCAN shows, and that would act on restored keys.
type Leftovers struct {
	// Reservations counts confirmed ones too, whose ids would answer for those of a backup.
	Reservations uint64 `json:"reservations"`
	// Deadlines means that this region may have yet to mark or reclaim some key.
	Deadlines bool `json:"deadlines"`
	// FirstDueIn is at most the time until the first of those deadlines.
	FirstDueIn time.Duration `json:"first_due_in"`
	// FirstKey is that deadline's, or nil if this node has yet to read it from disk.
	FirstKey []byte `json:"first_key"`
}

// leftovers looks after a mark, so that both logs are up to date here.
func (s *Service) leftovers(ctx context.Context, shard topology.ShardID) ([]byte, error) {
	found := make(chan Leftovers, 1)
	_, err := s.await(ctx, shard, func(held *replica.Replica, done func(command.Response)) {
		for _, index := range deadlinesOf(held) {
			index.ReadAhead(held.State) // as otherwise only a leader does
		}
		held.Mark(StepTimeout, func(response command.Response) {
			open, kept := held.Agreed().Reservations().Counts()
			first := hlc.Never
			for _, index := range deadlinesOf(held) {
				first = min(first, index.Earliest())
			}
			left := Leftovers{Reservations: open + kept, Deadlines: first != hlc.Never}
			if now := held.Clock.Now(); left.Deadlines && first > now {
				left.FirstDueIn = min(first, now.Add(time.Hour)).Sub(now) // a far one would overflow
			}
			for _, index := range deadlinesOf(held) {
				index.Due(schedule.Row{}, first, func(row schedule.Row) bool {
					left.FirstKey = []byte(row.Name)
					return false
				})
			}
			found <- left
			done(response)
		})
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(<-found)
}

func deadlinesOf(held *replica.Replica) []*schedule.Index {
	deadlines := held.Regional().Table().Deadlines()
	return []*schedule.Index{deadlines.Own, deadlines.Others, deadlines.Lapsed}
}
