package admin

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/status"
)

func TestStatusSaysWhomEachWaitAwaitsAndWhatEndsIt(t *testing.T) {
	for _, c := range []struct {
		spoil       func([]Answer)
		whom, ended string
	}{
		{func(answers []Answer) {
			answers[1] = failedAnswer(answers[1].Member, Refusal("NOQUORUM "+NotFounded+KeptOutBy+"eu-3, ap-3"))
		}, "by the maps of eu-3, ap-3", "stop the machines that were removed"},
		{func(answers []Answer) {
			for _, answer := range answers {
				answer.Report.Replicas[0].Strong = status.Group{Unrelated: []string{"us-1", "us-9"}, Removed: []string{"us-9"}}
			}
		}, "by the removed us-9", "Or stop us-9"},
		{func(answers []Answer) {
			answers[0].Report.Replicas[0].LostAndHidden = []string{"eu"}
		}, "cannot be shown yet, from eu", "bring back any shard that has stopped"},
		{func(answers []Answer) {
			answers[0].Report.Replicas[0].Lacks = []string{"eu"}
		}, "lacks writes of eu", "Mend the cut"},
	} {
		answers := healthy()
		c.spoil(answers)
		var text strings.Builder
		if Summarize(answers).Print(&text); !strings.Contains(text.String(), c.whom) || !strings.Contains(text.String(), c.ended) {
			t.Errorf("%q or %q is missing from:\n%s", c.whom, c.ended, &text)
		}
	}
}

func TestStatusAdvisesNoSecondStrikeWhereTooFewMembersRun(t *testing.T) {
	answers := healthy()
	for _, answer := range answers {
		answer.Report.Replicas[0].Strong = status.Group{WaitingFor: []string{"eu-8", "eu-9"}, TooFew: true, AllStruck: true}
	}
	var text strings.Builder
	if Summarize(answers).Print(&text); !strings.Contains(text.String(), "No strike ends this") || strings.Contains(text.String(), "tidemark strike") {
		t.Errorf("status says:\n%s", &text)
	}
}

func TestStatusAdvisesAReleaseOnlyForShardsThatAreStillAwaited(t *testing.T) {
	const eu, ap = 2, 3
	answers := blocked()
	for _, step := range []struct {
		node, shard   int
		wanted, wrong string
	}{
		{eu, 0, "`tidemark release SHARD us`, for " + describeShards([]int{0, 1}), "in force"},
		{ap, 0, "`tidemark release SHARD us`, for shard 1,", "in force for shards"},
		{eu, 1, "in force for shard 0,", "in force for shards"},
		{ap, 1, "in force for " + describeShards([]int{0, 1}), "tidemark release"},
	} {
		answers[step.node].Report.Replicas[step.shard].Released = []string{"us"}
		remedy := Summarize(answers).Problems[0].Remedy
		if !strings.Contains(remedy, step.wanted) || strings.Contains(remedy, step.wrong) {
			t.Errorf("want %q and not %q in:\n%s", step.wanted, step.wrong, remedy)
		}
	}
}
