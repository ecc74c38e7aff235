package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// StrongLogsFlag makes an operator's word for disks count in the strong logs too.
const StrongLogsFlag = "risk-strong-writes"

// Trust is a plan to give an operator's word that the running machines of some regions were not restored.
// It talks only to those regions, so it works where the others cannot be reached.
type Trust struct {
	// InStrongLogs is that flag.
	InStrongLogs bool
	// AcceptLoss lets writes go on though the clocks leave it in doubt whether their timestamps are too early.
	AcceptLoss bool

	regions []string
	running []Member
	absent  []Answer
	waiting []Blockage
	// strong lists the shards whose strong logs wait, as far as these regions can tell.
	strong []int
	// unaccounted lists those whose strong requests wait for some region's account.
	unaccounted []int
}

// PlanTrust finds the running machines of the named regions.
func PlanTrust(ctx context.Context, members []Member, regions []string) (*Trust, error) {
	for _, region := range regions {
		if !slices.ContainsFunc(members, func(member Member) bool { return member.Region == region }) {
			return nil, fmt.Errorf("the cluster has no region called %q", region)
		}
	}
	members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool {
		return !slices.Contains(regions, member.Region)
	})
	answers := Survey(ctx, members)
	trust := &Trust{regions: slices.Compact(slices.Sorted(slices.Values(regions)))}
	for _, answer := range answers {
		switch {
		case answer.TurnedAway():
			return nil, fmt.Errorf("%s turned you away: %s; log in as an admin", answer.Name, answer.Error)
		case answer.Report == nil:
			trust.absent = append(trust.absent, answer)
		case !answer.Report.Removed:
			trust.running = append(trust.running, answer.Member)
			for _, replica := range answer.Report.Replicas {
				if len(replica.Unaccounted)+len(replica.Unsearched) > 0 {
					trust.unaccounted = append(trust.unaccounted, replica.Shard)
				}
			}
		}
	}
	if len(trust.running) == 0 {
		return nil, fmt.Errorf("no machine of %s is running; start them first", strings.Join(regions, ", "))
	}
	for _, blockage := range Summarize(answers).Blocked {
		// Some regions' view of a strong log says little: it may have a leader elsewhere.
		if blockage.Region != "" {
			trust.waiting = append(trust.waiting, blockage)
		} else if len(blockage.Trustable) > 0 {
			trust.strong = append(trust.strong, blockage.Shards...)
		}
	}
	slices.Sort(trust.strong)
	trust.unaccounted = slices.Compact(slices.Sorted(slices.Values(trust.unaccounted)))
	return trust, nil
}

// Stakes tells an operator what the word says, and what a false one risks.
func (t *Trust) Stakes() string {
	var text strings.Builder
	fmt.Fprintf(&text, "The word would cover %s.\n", namesOf(t.running))
	t.listAbsent(&text)
	for _, blockage := range t.waiting {
		if len(blockage.Trustable) > 0 {
			fmt.Fprintf(&text, "It would end the wait of %s.\n", blockage.subject())
		} else {
			fmt.Fprintf(&text, "It would not be enough for %s.\n", blockage.subject())
		}
	}
	t.describeStrongLogs(&text)
	text.WriteString(`
You would be vouching that none of these machines' disks was restored from a
snapshot or a copy, or has otherwise gone back in time, and that none of them is
a machine that was replaced or struck and has not served since. If that is so,
nothing is lost. A disk that is empty, or is known to have gone back, is not trusted anyway.

If it is not so, reads there can miss acknowledged writes, even with their tokens,
and writes that only those disks or an absent machine held are lost for good. A
shard can also stop there until its copies are emptied. If in doubt, wait for the
other regions, or for the absent machines. This machine's clock must be right,
since no new write will be stamped earlier than it.
`)
	if t.AcceptLoss {
		text.WriteString(`
With --accept-loss that last rule is lifted: writes would go on at the earliest time
that the clocks can mean. If that is too early, a deadline or a write from a region
that is out of reach can later prevail over an acknowledged write that followed it.
`)
	}
	if t.InStrongLogs {
		text.WriteString(`
The word would also count in the strong logs, which all regions share. If it is
false, acknowledged strong writes can be lost in EVERY region, even those that
sound disks elsewhere still hold: stock or a hold can be sold twice.

A strong log that starts with no proof of its disks holds back strong requests
until every region has given an account of what it holds. The word ends that wait
too, or spares it. So it also speaks for these disks as they were at that start.
If it is false, a strong read can be stale, and a repeated write can count twice.
`)
	}
	return text.String()
}

func (t *Trust) describeStrongLogs(output io.Writer) {
	subject := Blockage{Shards: t.strong}.subject
	switch {
	case len(t.strong) == 0:
	case t.InStrongLogs:
		fmt.Fprintf(output, "It would count towards ending the wait of %s.\n", subject())
	default:
		fmt.Fprintf(output, "The word counts in %s only with --%s, so strong requests there may go on waiting.\n", subject(), StrongLogsFlag)
	}
	if len(t.unaccounted) > 0 {
		fmt.Fprintf(output, "Strong requests wait for the regions' accounts: %s. ", describeShards(t.unaccounted))
		if t.InStrongLogs {
			fmt.Fprintln(output, "The word would end that wait if it covers enough of the machines that started those logs, and they have not rebooted since.")
		} else {
			fmt.Fprintf(output, "The word counts towards ending that wait only with --%s.\n", StrongLogsFlag)
		}
	}
}

func (t *Trust) listAbsent(output io.Writer) {
	for _, answer := range t.absent {
		fmt.Fprintf(output, "%s is left out, as it does not answer: %s.\n", answer.Name, answer.Error)
	}
}

func namesOf(members []Member) string {
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	return strings.Join(names, ", ")
}

// Give sends the word, with this machine's clock, and says who took it. It fails unless all that are running did.
func (t *Trust) Give(ctx context.Context, output io.Writer) error {
	words := []string{"TIDEMARK", "TRUST-DISKS", strconv.FormatUint(uint64(hlc.At(time.Now())), 10)}
	if t.InStrongLogs {
		words = append(words, "STRONG-LOGS")
	}
	if t.AcceptLoss {
		words = append(words, "ACCEPT-LOSS")
	}
	failures := make([]error, len(t.running))
	var telling sync.WaitGroup
	for index, member := range t.running {
		telling.Go(func() {
			if _, err := Call(ctx, member.Address, words...); err != nil {
				failures[index] = fmt.Errorf("%s did not take the word: %w", member.Name, err)
			}
		})
	}
	telling.Wait()
	var told []Member
	for index, member := range t.running {
		if failures[index] == nil {
			told = append(told, member)
		}
	}
	if len(told) > 0 {
		fmt.Fprintf(output, "%s took the word.\n", namesOf(told))
	}
	t.listAbsent(output)
	if !t.InStrongLogs {
		t.describeStrongLogs(output)
	}
	return errors.Join(failures...)
}

// ReportService waits up to timeout for every shard to serve in the regions, and says whether they do.
func (t *Trust) ReportService(ctx context.Context, timeout time.Duration, output io.Writer) error {
	var layout topology.Map
	if err := ask(ctx, t.running[0].Address, "MAP", &layout); err != nil {
		return fmt.Errorf("cannot tell whether the shards serve; see `tidemark status`: %w", err)
	}
	deadline := time.Now().Add(timeout)
	for _, region := range t.regions {
		stopped := t.stoppedShards(ctx, region, len(layout.Shards))
		for len(stopped) > 0 && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(pollInterval)
			stopped = t.stoppedShards(ctx, region, len(layout.Shards))
		}
		if len(stopped) == 0 {
			fmt.Fprintf(output, "All %d shards serve in %s.\n", len(layout.Shards), region)
		} else {
			fmt.Fprintf(output, "Still not serving in %s: %s. `tidemark status` says why.\n",
				region, describeShards(stopped))
		}
	}
	refuses := func(answer Answer) bool { return answer.Report != nil && answer.Report.AwaitsTime }
	for slices.ContainsFunc(Survey(ctx, t.running), refuses) {
		if time.Sleep(pollInterval); time.Now().After(deadline) || ctx.Err() != nil {
			fmt.Fprintln(output, "Writes are still refused, since the clocks leave the time in doubt. `tidemark status` says what to do.")
			break
		}
	}
	return nil
}

func (t *Trust) stoppedShards(ctx context.Context, region string, count int) (stopped []int) {
	led := map[int]bool{}
	for _, answer := range Survey(ctx, t.running) {
		if answer.Region != region || !answer.takesPart() {
			continue
		}
		for _, replica := range answer.Report.Replicas {
			if replica.Regional.Role == "leader" && !replica.Repairing && !replica.Forked {
				led[replica.Shard] = true
			}
		}
	}
	for shard := range count {
		if !led[shard] {
			stopped = append(stopped, shard)
		}
	}
	return stopped
}
