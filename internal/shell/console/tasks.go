package console

import (
	"fmt"
	"slices"

	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// task is some work that the cluster is getting through by itself.
type task struct {
	What string `json:"what"` // which also tells it from others, from one survey to the next
	Unit unit   `json:"unit"`
	// Left is zero if it is not known.
	Done float64 `json:"done"`
	Left float64 `json:"left"`
	// SecondsLeft is zero if there is no telling. Stuck then means that Left has had time to fall, and has not.
	SecondsLeft float64 `json:"seconds_left"`
	Stuck       bool    `json:"stuck"`

	snapshot bool
}

type unit string

const (
	inBytes        unit = "bytes"
	inEntries      unit = "entries"
	inMilliseconds unit = "ms"
	inReplicas     unit = "replicas"
)

// findTasks lists all the catching up, with that of whole regions first.
func findTasks(overview *admin.Overview, sizes map[string]admin.Sizes) []task {
	return slices.Concat(lags(overview), backlogs(overview), snapshots(overview.Nodes, sizes), replays(overview.Nodes))
}

func lags(overview *admin.Overview) (tasks []task) {
	for _, region := range overview.Regions {
		for _, origin := range overview.Regions {
			if behind := overview.BehindMilliseconds[region][origin]; behind > admin.WorryingLagMilliseconds {
				what := region + " catches up with " + origin
				tasks = append(tasks, task{What: what, Unit: inMilliseconds, Left: float64(behind)})
			}
		}
	}
	return tasks
}

func backlogs(overview *admin.Overview) (tasks []task) {
	verbs := map[status.SpanStep]string{status.ReceivingSpans: "receives", status.FoldingSpans: "folds in"}
	for answer, replica := range admin.Replicas(overview.Nodes) {
		if spans := replica.Spans; verbs[spans.Step] != "" {
			tasks = addPart(tasks, task{
				What: fmt.Sprintf("%s %s a merged backlog", answer.Region, verbs[spans.Step]), Unit: inBytes,
				Done: float64(spans.DoneBytes), Left: float64(spans.TotalBytes - spans.DoneBytes),
				SecondsLeft: spans.SecondsLeft,
			})
		}
	}
	return tasks
}

// addPart makes one task of parts that go on side by side.
func addPart(tasks []task, part task) []task {
	index := slices.IndexFunc(tasks, func(known task) bool { return known.What == part.What })
	if index < 0 {
		return append(tasks, part)
	}
	whole := &tasks[index]
	whole.Done += part.Done
	whole.Left += part.Left
	whole.SecondsLeft = max(whole.SecondsLeft, part.SecondsLeft)
	return tasks
}

// snapshots compares each one's size on the two disks, since its source does not say how much it will send.
func snapshots(answers []admin.Answer, sizes map[string]admin.Sizes) (tasks []task) {
	for answer, replica := range admin.Replicas(answers) {
		subject := fmt.Sprintf("%s copies shard %d", answer.Name, replica.Shard)
		own := sizes[answer.Name][replica.Shard]
		if from := replica.Regional.SnapshotFrom; from != "" {
			whole := sizes[from][replica.Shard].RegionalBytes
			tasks = append(tasks, snapshot(subject, &replica.Regional, own.RegionalBytes, whole))
		}
		if from := replica.Strong.SnapshotFrom; from != "" {
			whole := sizes[from][replica.Shard].StrongBytes
			tasks = append(tasks, snapshot(subject+"'s strong state", &replica.Strong, own.StrongBytes, whole))
		}
	}
	return tasks
}

func snapshot(subject string, group *status.Group, storedBytes, wholeBytes uint64) task {
	copying := task{What: subject + " from " + group.SnapshotFrom, Unit: inBytes, Done: float64(group.SnapshotBytes)}
	copying.snapshot = true
	if storedBytes > 0 && storedBytes < wholeBytes {
		copying.Done = float64(storedBytes)
		copying.Left = float64(wholeBytes - storedBytes)
	}
	return copying
}

// replays counts the entries that each node lacks in the logs with which it has not caught up.
func replays(answers []admin.Answer) (tasks []task) {
	type log struct {
		shard  int
		region string // empty for the strong log
	}
	ends := map[log]uint64{}
	for answer, replica := range admin.Replicas(answers) {
		regional := log{replica.Shard, answer.Region}
		strong := log{shard: replica.Shard}
		ends[regional] = max(ends[regional], replica.Regional.Applied)
		ends[strong] = max(ends[strong], replica.Strong.Applied)
	}
	for answer, replica := range admin.Replicas(answers) {
		lacks := entriesLacking(&replica.Regional, ends[log{replica.Shard, answer.Region}]) +
			entriesLacking(&replica.Strong, ends[log{shard: replica.Shard}])
		if lacks > 0 && !replica.Voteless {
			tasks = addPart(tasks, task{What: answer.Name + " catches up with its logs", Unit: inEntries, Left: lacks})
		}
	}
	return tasks
}

func entriesLacking(member *status.Group, end uint64) float64 {
	if member.Role == "leader" || member.Role == "follower" || member.SnapshotFrom != "" || member.AwaitsTurn {
		return 0
	}
	return float64(end - member.Applied)
}
