package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/model/version"
)

// PoweredOffFlag gives an operator's word that a machine which is struck has lost power, and with it its mementos.
const PoweredOffFlag = "powered-off"

// Strike is a plan to go on without a dead machine.
type Strike struct {
	// PoweredOff is that word.
	PoweredOff bool

	dead      string
	blocked   []Blockage // the groups that wait for it
	reachable []Answer
	// damaged means that the machine runs, and that it is only its damaged data which is given up.
	damaged bool
	// lostDisk means that the machine runs on an empty or older disk, and that it is its earlier disks which are given up.
	lostDisk bool
	// predecessor means that the name runs on another host, and that the strike is of the host that had it before.
	// successor is then the id of the present one.
	predecessor bool
	successor   uint64
}

// PlanStrike checks that the named node takes no part in the cluster, and is a member or is waited for.
// A node that does take part can be struck only while a group waits for something that it once had.
func PlanStrike(answers []Answer, dead string) (*Strike, error) {
	strike := &Strike{dead: dead}
	for _, blockage := range Summarize(answers).Blocked {
		if slices.Contains(blockage.WaitingFor, dead) {
			strike.blocked = append(strike.blocked, blockage)
			strike.predecessor = strike.predecessor || slices.Contains(blockage.Replaced, dead)
		}
	}
	switch index := slices.IndexFunc(answers, func(answer Answer) bool { return answer.Name == dead }); {
	case index < 0 && len(strike.blocked) > 0 && !strike.predecessor: // it was removed
	case index < 0:
		return nil, fmt.Errorf("the cluster has no node called %q", dead)
	case answers[index].TurnedAway():
		return nil, fmt.Errorf("%s is running, and turned you away: %s", dead, answers[index].Error)
	case strike.predecessor && answers[index].Report == nil:
		return nil, fmt.Errorf("%s has taken the place of another host, and must answer before that one is struck: %s",
			dead, answers[index].Error)
	case strike.predecessor:
		strike.successor = answers[index].Report.Host.ID
	case answers[index].takesPart():
		strike.blocked = slices.DeleteFunc(strike.blocked, func(b Blockage) bool { return !b.isDamaged(dead) && !b.LostDisks })
		if len(strike.blocked) == 0 {
			return nil, fmt.Errorf("%s is running; no log waits for an earlier disk or host of that name. "+
				"If other nodes cannot reach it, mend the network or stop it first", dead)
		}
		strike.damaged = slices.ContainsFunc(strike.blocked, func(b Blockage) bool { return b.isDamaged(dead) })
		strike.lostDisk = !strike.damaged
	}
	for _, answer := range answers {
		if answer.takesPart() {
			strike.reachable = append(strike.reachable, answer)
		}
	}
	if len(strike.reachable) == 0 {
		return nil, errors.New("no node answered; is the cluster running?")
	}
	return strike, nil
}

// localDiskWarning is for the orders that count on a reboot to end a disk's proof.
const localDiskWarning = "If it had local_disk set, turn that off before any node starts on the disk that is given up.\n"

// Stakes tells an operator what the strike frees and what it may lose.
func (s *Strike) Stakes() string {
	var text strings.Builder
	if len(s.blocked) == 0 {
		fmt.Fprintf(&text, "No group is waiting for %s now. "+
			"One that comes to wait for it after another machine has rebooted needs a new strike.\n", s.dead)
	} else {
		fmt.Fprintf(&text, "Waiting for %s:\n", s.dead)
	}
	for _, blockage := range s.blocked {
		fmt.Fprintf(&text, "  %s, with %s at risk\n", blockage.subject(), blockage.writes())
		if blockage.TooFew {
			text.WriteString("    which will go on waiting until most of the members are running, on any disks\n")
		}
		if blockage.MayBeRunning && !s.PoweredOff {
			fmt.Fprintf(&text, "    which will go on waiting without --%s: if only cut off, the absent could be taking writes too\n", PoweredOffFlag)
		}
	}
	if s.predecessor {
		fmt.Fprintf(&text, `%[1]s now runs on another host. This strike is of the host that had the name before.
You are vouching that that one is powered off, or has been since it last ran %[1]s.
Writes that only it holds are given up. If it has stayed on and is ever put back,
it can serve old data, and writes that are acknowledged from now on can be lost.
`, s.dead)
		text.WriteString(localDiskWarning)
		return text.String()
	}
	if s.lostDisk {
		fmt.Fprintf(&text, `%[1]s is running on a disk that is empty or has gone back in time. This strike is
of the disks that it had before. Writes that only such disks hold are given up,
and are not served again even if the disks return. If those are its real disks,
put them back instead. No write on its present disk is given up by this strike.
If %[1]s is a clone, the host that it replaced must be powered off.
`, s.dead)
		text.WriteString(localDiskWarning)
		return text.String()
	}
	if s.damaged {
		fmt.Fprintf(&text, `%[1]s is running, and its data is damaged. An acknowledged write is lost if
that data has its only copy. %[1]s then takes part with what it can still use.
Keep its damaged-N folder.
`, s.dead)
		return text.String()
	}
	fmt.Fprintf(&text, `An acknowledged write is lost if %[1]s holds its only copy, which can be so
only if the other machines that had it have lost their disks, gone back to old
ones, or been struck too. Starting %[1]s, even on an empty disk, also ends the wait.
If it returns, it sets its data aside in a folder struck-N, and takes the others'.
`, s.dead)
	if s.PoweredOff {
		fmt.Fprintf(&text, `You are vouching that %s is powered off. If it is only cut off, paused or
stopped, writes that are acknowledged from now on can be lost too.
`, s.dead)
		text.WriteString(localDiskWarning)
	}
	return text.String()
}

// Carry tells every reachable node, and says what came of that. The cluster has this many members besides the one that is struck.
func (s *Strike) Carry(ctx context.Context, others int, output io.Writer) error {
	switch {
	case s.lostDisk:
		return s.giveUpEarlierDisks(ctx, output)
	case s.damaged:
		return s.giveUpDamaged(ctx, output)
	case s.predecessor && !s.PoweredOff:
		return fmt.Errorf("nothing was changed; a strike of the host that %s had before takes --%s", s.dead, PoweredOffFlag)
	}
	var qualifiers []string
	if s.predecessor {
		qualifiers = []string{"REPLACED-BY", strconv.FormatUint(s.successor, 10)}
	} else if s.PoweredOff {
		qualifiers = []string{"POWERED-OFF"}
	}
	told, err := s.tell(ctx, s.reachable, qualifiers...)
	fmt.Fprintf(output, "%d of the %d other nodes have struck %s.\n", min(told, others), others, s.dead)
	if told < others {
		fmt.Fprintln(output, "If a group still waits once one of the rest has started, run this again.")
	}
	return err
}

// giveUpEarlierDisks leaves out the nodes of a release before version.Fifth, which wait for no disk and know no such order.
func (s *Strike) giveUpEarlierDisks(ctx context.Context, output io.Writer) error {
	nodes := slices.DeleteFunc(slices.Clone(s.reachable), func(node Answer) bool { return node.Report.Support.Newest < version.Fifth })
	_, err := s.tell(ctx, nodes, "EARLIER-DISKS")
	if err == nil {
		fmt.Fprintf(output, "%s goes on without its earlier disks.\n", s.dead)
	}
	return err
}

// giveUpDamaged tells the damaged node last. Its disk then counts as one that has gone back, for which the others must not wait.
func (s *Strike) giveUpDamaged(ctx context.Context, output io.Writer) error {
	if err := s.giveUpEarlierDisks(ctx, io.Discard); err != nil {
		return err
	}
	_, err := s.tell(ctx, slices.DeleteFunc(slices.Clone(s.reachable), func(node Answer) bool { return node.Name != s.dead }))
	if err == nil {
		fmt.Fprintf(output, "%s goes on without its damaged data.\n", s.dead)
	}
	return err
}

// tell gives the order to some nodes at once, and returns how many took it.
func (s *Strike) tell(ctx context.Context, nodes []Answer, qualifiers ...string) (told int, err error) {
	words := append([]string{"TIDEMARK", "STRIKE", s.dead}, qualifiers...)
	outcomes := make(chan error)
	for _, node := range nodes {
		go func() {
			if _, err := Call(ctx, node.Address, words...); err != nil {
				outcomes <- fmt.Errorf("%s did not take the strike, so run this again: %w", node.Name, err)
			} else {
				outcomes <- nil
			}
		}()
	}
	for range nodes {
		if failure := <-outcomes; failure != nil {
			err = errors.Join(err, failure)
		} else {
			told++
		}
	}
	return told, err
}

// LostDisks returns the running machines for whose earlier disks some group waits.
func (o *Overview) LostDisks() (names []string) {
	for _, blockage := range o.Blocked {
		if blockage.LostDisks {
			names = append(names, blockage.WaitingFor...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// StrikeLostDisks gives up all the disks for which groups now wait, and returns their machines. It is for clusters under test.
func StrikeLostDisks(ctx context.Context, members []Member) (names []string, err error) {
	answers := Survey(ctx, members)
	overview := Summarize(answers)
	names = overview.LostDisks()
	for _, name := range names {
		strike, err := PlanStrike(answers, name)
		if err != nil {
			return nil, err
		}
		if err := strike.Carry(ctx, len(members)-1, io.Discard); err != nil {
			return nil, err
		}
	}
	return names, nil
}
