package admin

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/status"
)

// healthy returns us-1, us-2, eu-1 and ap-1, each with shards 0 to 2.
func healthy() (answers []Answer) {
	role := func(leads bool) status.Group {
		return status.Group{Role: map[bool]string{true: "leader", false: "follower"}[leads], Applied: 10}
	}
	for _, name := range []string{"us-1", "us-2", "eu-1", "ap-1"} {
		report := &Report{Node: status.Node{Name: name, Ready: true}, LocalDisk: true}
		for shard := range 3 {
			report.Replicas = append(report.Replicas, status.Replica{Shard: shard, Regional: role(name != "us-2"), Strong: role(name == "eu-1")})
		}
		answers = append(answers, Answer{Member: Member{Name: name, Region: name[:2]}, Report: report})
	}
	return answers
}

// blocked has us-1 dead, and us-2 waiting for it in shards 0 and 1.
func blocked() []Answer {
	answers := healthy()
	answers[0].Report, answers[0].Error = nil, "connection refused"
	for shard := range 2 {
		answers[1].Report.Replicas[shard].Regional = status.Group{Role: "joining", WaitingFor: []string{"us-1"}}
	}
	answers[1].Report.Silent = []string{"us-1"}
	answers[2].Report.BehindMilliseconds = map[string]int64{"us": 61_040, "ap": 35}
	return answers
}

func TestADeposedLeaderIsNotShown(t *testing.T) {
	answers := healthy()
	answers[3].Report.Replicas[1].Strong = status.Group{Role: "leader", Applied: 9}
	overview := Summarize(answers)
	want := Shard{1, "eu-1", map[string]string{"us": "us-1", "eu": "eu-1", "ap": "ap-1"}}
	if !overview.Healthy || !reflect.DeepEqual(overview.Shards[1], want) {
		t.Errorf("got %+v with problems %v", overview.Shards[1], overview.Problems)
	}
}

func TestProblemsAreExplained(t *testing.T) {
	var text strings.Builder
	Summarize(blocked()).Print(&text)
	for _, want := range []string{
		"BLOCKED, waiting for us-1: the us logs of shards 0-1.", "`tidemark strike us-1`",
		"could lose causal and eventual writes made in us",
		"No leader in the us log of shard 2.", "us-1 does not answer: connection refused",
		"eu is 1m1s behind us", "35ms",
	} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &text)
		}
	}
	for _, unwanted := range []string{"Healthy", "cannot hear", "behind ap"} {
		if strings.Contains(text.String(), unwanted) {
			t.Errorf("%q should not be in:\n%s", unwanted, &text)
		}
	}
}

func TestANodeThatWaitsForRemovedMachinesIsToldToRestart(t *testing.T) {
	answers := healthy()
	answers[0].Report.MapVersion, answers[1].Report.Silent = 7, []string{"removed-1", "removed-2"}
	var text strings.Builder
	Summarize(answers).Print(&text)
	if !strings.Contains(text.String(), "give it the present configuration") || strings.Contains(text.String(), "the running") {
		t.Errorf("status says:\n%s", &text)
	}
}

func TestAMachineThatALogWaitsForIsNotRemoved(t *testing.T) {
	if err := checkNotAwaited(blocked(), []string{"eu-1", "us-1"}); err == nil || !strings.Contains(err.Error(), "`tidemark strike us-1`") {
		t.Errorf("the machine that is waited for got %v", err)
	}
	if err := checkNotAwaited(blocked(), []string{"eu-1"}); err != nil {
		t.Errorf("another got %v", err)
	}
	// The log waits for a member, and so has not yet asked the machines outside its roster.
	for region, refused := range map[string]bool{"us": true, "eu": false} {
		answers := append(blocked(), Answer{Member: Member{Name: "drained", Region: region}, Error: "connection refused"})
		if err := checkNotAwaited(answers, []string{"drained"}); (err != nil) != refused {
			t.Errorf("a silent machine of %s got %v", region, err)
		}
	}
}

func TestALinkThatNeedsARelayIsAWarning(t *testing.T) {
	answers := healthy()
	answers[0].Report.Relayed = []string{"us-2"}
	var text strings.Builder
	overview := Summarize(answers)
	if overview.Print(&text); !overview.Healthy || !strings.Contains(text.String(), "us-1 hears us-2 only by way of another machine") {
		t.Errorf("status says:\n%s", &text)
	}
}

func TestAMoveThatWaitsIsExplained(t *testing.T) {
	answers := healthy()
	answers[1].Report, answers[1].Error = nil, "connection refused"
	for shard := range 2 {
		answers[0].Report.Replicas[shard].Regional.MoveWaitsFor = []string{"us-2"}
	}
	var text strings.Builder
	Summarize(answers).Print(&text)
	for _, want := range []string{"The move of shards 0-1 waits for us-2", "Bring us-2 back", "`tidemark drain us-2`"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &text)
		}
	}
}

func TestOnlyASilentMemberCanBeStruck(t *testing.T) {
	for _, name := range []string{"us-2", "mars-1"} {
		if _, err := PlanStrike(blocked(), name); err == nil {
			t.Errorf("%s could be struck", name)
		}
	}
	strike, err := PlanStrike(blocked(), "us-1")
	if err != nil {
		t.Fatal(err)
	}
	if stakes := strike.Stakes(); !strings.Contains(stakes, "us logs of shards 0-1, with causal and eventual writes made in us") {
		t.Errorf("the stakes read:\n%s", stakes)
	}
}

func TestAWaitIsExplainedWithTheCommandThatEndsIt(t *testing.T) {
	const trust, strike = "`tidemark trust-disks us`", "`tidemark strike us-1`"
	for _, example := range []struct {
		group          status.Group
		forked         bool
		want, unwanted []string
	}{
		{group: status.Group{WaitingFor: []string{"us-1"}}, want: []string{strike}, unwanted: []string{trust}},
		{group: status.Group{WaitingFor: []string{"us-1"}, Trustable: true}, want: []string{strike, trust}},
		{
			group: status.Group{AwaitsRegions: true, Trustable: true},
			want:  []string{"waiting for both other regions: the us log of shard 0", trust}, unwanted: []string{strike},
		},
		{group: status.Group{AwaitsRegions: true}, want: []string{"both other"}, unwanted: []string{strike, trust}},
		{group: status.Group{Role: "leader"}, forked: true, want: []string{"STOPPED in us: shard 0"}},
	} {
		answers := healthy()
		answers[0].Report = nil
		answers[1].Report.Replicas[0].Regional = example.group
		answers[1].Report.Replicas[0].Forked = example.forked
		var text strings.Builder
		Summarize(answers).Print(&text)
		for _, phrase := range slices.Concat(example.want, example.unwanted) {
			if strings.Contains(text.String(), phrase) != slices.Contains(example.want, phrase) {
				t.Errorf("%+v is wrong about %q:\n%s", example.group, phrase, &text)
			}
		}
	}
}

func TestARefusedMapIsTheFirstProblem(t *testing.T) {
	answers := blocked()
	answers[1].Report.UnbackedFrom, answers[1].Report.Abandoned = "ap-1", []string{"us-5", "us-4"}
	answers[2].Report.UnbackedFrom, answers[2].Report.Abandoned = "ap-1", []string{"us-4"}
	const want = "The shard map on ap-1 is refused by eu-1, us-2: it does without us-4, us-5, which"
	if got := Summarize(answers).Problems[0].What; !strings.HasPrefix(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestEmptyingTheHolderOfARefusedMapIsAdvisedOnlyIfEveryRegionHasGoneBack(t *testing.T) {
	// Each letter is a machine, three to a region: it has the later map, has the earlier one and refuses that, or is down.
	for machines, want := range map[string]bool{"LLL---eee": false, "LLLeeeeee": false, "L--eeeeee": false, "Lee---eee": false, "Leeeeeee-": true} {
		var answers []Answer
		for index, state := range machines {
			region := []string{"us", "eu", "ap"}[index/3]
			answer := Answer{Member: Member{Name: region + "-" + "123"[index%3:][:1], Region: region}}
			switch state {
			case 'L':
				answer.Report = &Report{Node: status.Node{Name: answer.Name, MapVersion: 9}}
			case 'e':
				answer.Report = &Report{Node: status.Node{Name: answer.Name, MapVersion: 2, UnbackedFrom: "us-1", Abandoned: []string{"ap-3"}}}
			}
			answers = append(answers, answer)
		}
		problems := Summarize(answers).Problems
		advises := func(problem Problem) bool { return strings.Contains(problem.Remedy, "start it empty") }
		refusal := slices.IndexFunc(problems, func(problem Problem) bool { return strings.Contains(problem.What, "is refused by") })
		if advises(problems[refusal]) != want {
			t.Errorf("for %s the advice is %q", machines, problems[refusal].Remedy)
		}
	}
}

func TestNoDiskIsAskedForUntilEveryLogOnItHasNotedTheWait(t *testing.T) {
	for _, checking := range []bool{true, false} {
		answers := healthy()
		for _, answer := range answers[:2] {
			answer.Report.Replicas[0].Regional = status.Group{Role: "joining", WaitingFor: []string{"us-1", "us-2"}, LostDisks: true}
		}
		answers[1].Report.Replicas[1].Regional = status.Group{Role: "joining", CheckingDisk: checking}
		answers[2].Report.Replicas[1].Regional = status.Group{Role: "joining", CheckingDisk: true} // whose disk is not named
		var text strings.Builder
		Summarize(answers).Print(&text)
		holdsBack := strings.Contains(text.String(), "Change no disk yet: not every log on us-2 has")
		if advises := strings.Contains(text.String(), "put the disks back"); holdsBack != checking || advises == checking {
			t.Errorf("with a check under way %v, status says:\n%s", checking, &text)
		}
	}
}
