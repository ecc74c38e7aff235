package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/status"
)

// Erasure is how far a node has erased deleted values from its files. It is zero for a node of an earlier release.
type Erasure struct {
	// Through is a time before which nothing that was deleted is left, or zero if no round has ended.
	Through time.Time `json:"through,omitzero"`
	// Deadline is when the next round must have ended, and Overdue means that it has not.
	Deadline time.Time `json:"deadline,omitzero"`
	Overdue  bool      `json:"overdue,omitempty"`
	// Begun and Ended number this process's latest rounds to have done so.
	Begun int `json:"begun,omitempty"`
	Ended int `json:"ended,omitempty"`
	// Reach is what Through will be if the round that is under way ends. A restarted node goes on with that round.
	Reach time.Time `json:"reach,omitzero"`
	// WaitsFor is empty unless a round is under way.
	WaitsFor status.Obstacle `json:"waits_for,omitempty"`
}

// ErasureOrder is the reply to TIDEMARK ERASE. It is carried out when the process that started then has ended that round or a later one,
// for as long as Erasure.Through is not before At.
type ErasureOrder struct {
	StartedAt time.Time `json:"started_at"`
	Round     int       `json:"round"`
	At        time.Time `json:"at"`
	// reach identifies the round, once it has been seen to begin.
	reach time.Time
}

// follow carries an order over a restart, if the node has ended its round or goes on with it.
// It goes by equal times, since the node's clock may have been set back.
func (o ErasureOrder) follow(startedAt time.Time, now Erasure) ErasureOrder {
	switch same := o.StartedAt.Equal(startedAt); {
	case same && now.Ended >= o.Round:
		o.reach = now.Through
	case same && now.Begun >= o.Round:
		o.reach = now.Reach
	case same || o.reach.IsZero():
	case o.reach.Equal(now.Through):
		o.StartedAt, o.Round = startedAt, now.Ended
	case o.reach.Equal(now.Reach):
		o.StartedAt, o.Round = startedAt, max(1, now.Begun)
	}
	return o
}

const erasePollInterval = 500 * time.Millisecond

// Erase has every node erase what has been deleted so far, and returns when all have. It waits for any that is away.
func Erase(ctx context.Context, listed []Member, progress io.Writer) error {
	run := erasing{orders: map[string]ErasureOrder{}}
	for said := ""; ; {
		waiting, err := run.step(ctx, Survey(ctx, Discover(ctx, listed, Fully)))
		if err != nil {
			return err
		}
		if len(waiting) == 0 {
			return run.checkSetAside()
		}
		if text := describeWaiting(waiting); text != said {
			said = text
			fmt.Fprintln(progress, text)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting, though the nodes go on: %s", said)
		case <-time.After(erasePollInterval):
		}
	}
}

// erasing is the orders that an Erase has given.
type erasing struct {
	// mapVersion is the one under which they were. A shard that moves could bring a node that is done what another had yet to erase.
	mapVersion uint64
	orders     map[string]ErasureOrder
	// struck and damaged name the folders of each kind that the nodes have set aside.
	struck, damaged []string
}

// step gives the orders that are needed, and returns the nodes that are not done, by what they wait for.
func (e *erasing) step(ctx context.Context, answers []Answer) (waiting map[string][]string, err error) {
	if !slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Report != nil }) && len(e.orders) == 0 {
		return nil, fmt.Errorf("no node answers: %s", answers[0].Error)
	}
	for _, answer := range answers {
		if answer.Report != nil && answer.Report.MapVersion > e.mapVersion {
			e.mapVersion = answer.Report.MapVersion
			clear(e.orders)
		}
	}
	waiting, e.struck, e.damaged = map[string][]string{}, nil, nil
	for _, answer := range answers {
		obstacle, err := e.obstacleOf(ctx, answer)
		if err != nil {
			return nil, err
		} else if obstacle != "" {
			waiting[obstacle] = append(waiting[obstacle], answer.Name)
		}
	}
	return waiting, nil
}

func (e *erasing) obstacleOf(ctx context.Context, answer Answer) (string, error) {
	report := answer.Report
	order, given := e.orders[answer.Name]
	if given && report != nil {
		order = order.follow(report.StartedAt, report.Erasure)
		e.orders[answer.Name] = order
	}
	// A node that has copied files has what their source had yet to erase.
	undone := report != nil && report.Erasure.Ended >= order.Round && report.Erasure.Through.Before(order.At)
	switch {
	case report == nil:
		return "the node to answer", nil
	case report.Erasure.Deadline.IsZero():
		return "", fmt.Errorf("%s does not erase; it must run this release", answer.Name)
	case report.MapVersion < e.mapVersion:
		return "the latest shard map", nil
	case undone || !order.StartedAt.Equal(report.StartedAt):
		order = ErasureOrder{}
		err := ask(ctx, answer.Address, "ERASE", &order)
		if err == nil {
			e.orders[answer.Name] = order
		} else if TurnedAway(err) { // after any other error it is asked again
			return "", fmt.Errorf("%s: %w", answer.Name, err)
		}
		return "a round to begin", nil
	case report.Erasure.Ended >= order.Round:
		for _, folder := range report.SetAside {
			e.struck = append(e.struck, answer.Name+" has "+folder)
		}
		for _, folder := range report.Damaged {
			e.damaged = append(e.damaged, answer.Name+" has "+folder)
		}
		return "", nil
	case report.Erasure.WaitsFor == "":
		return "a round to begin", nil
	}
	return string(report.Erasure.WaitsFor), nil
}

func (e *erasing) checkSetAside() error {
	var advice []string
	if len(e.struck) > 0 {
		advice = append(advice, strings.Join(e.struck, ", ")+"; check each with `tidemark compare`, and then delete it")
	}
	if len(e.damaged) > 0 {
		advice = append(advice, strings.Join(e.damaged, ", ")+"; that is only a part of a copy, which no tool can read, "+
			"so delete it, unless you have used `tidemark strike` or `tidemark trust-disks` since it was made, or writes are missing")
	}
	if len(advice) == 0 {
		return nil
	}
	return errors.New("every node's stores are erased, but a node never changes a copy that it has set aside, and " +
		strings.Join(advice, ". Also, "))
}

func describeWaiting(waiting map[string][]string) string {
	const mostNames = 4
	var parts []string
	for _, obstacle := range slices.Sorted(maps.Keys(waiting)) {
		who := strings.Join(waiting[obstacle], ", ")
		if len(waiting[obstacle]) > mostNames {
			who = fmt.Sprint(len(waiting[obstacle]), " nodes")
		}
		parts = append(parts, who+": waiting for "+obstacle)
	}
	return strings.Join(parts, "; ")
}

// erasureWarnings names the nodes that have kept deleted values for longer than they may.
func erasureWarnings(answers []Answer) []Problem {
	waiting := map[string][]string{}
	for _, answer := range answers {
		if answer.Report != nil && answer.Report.Erasure.Overdue {
			obstacle := cmp.Or(string(answer.Report.Erasure.WaitsFor), "a round to begin")
			waiting[obstacle] = append(waiting[obstacle], answer.Name)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	return []Problem{{
		What:   "Some nodes may have values in their files that were deleted more than erase_within ago. " + describeWaiting(waiting) + ".",
		Remedy: "Bring back or remove any node that is away. `tidemark erase` hurries the rest.",
	}}
}
