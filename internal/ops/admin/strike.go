package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// PoweredOffFlag gives an operator's word that a machine which is struck has lost power, and with it its mementos.
const PoweredOffFlag = "powered-off"

// Strike is a plan to go on without a dead machine.
type Strike struct {
	// PoweredOff is that word.
	PoweredOff bool

	dead      string
	blocked   []Blockage // the groups that wait for it
	reachable []Member
	// damaged means that the machine runs, and that it is only its damaged data which is given up.
	damaged bool
	// predecessor means that the name runs on another host, and that the strike is of the host that had it before.
	// successor is then the id of the present one.
	predecessor bool
	successor   uint64
}

// PlanStrike checks that the named node takes no part in the cluster, and is a member or is waited for.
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
	case answers[index].turnedAway():
		return nil, fmt.Errorf("%s is running, and turned you away: %s", dead, answers[index].Error)
	case strike.predecessor && answers[index].Report == nil:
		return nil, fmt.Errorf("%s has taken the place of another host, and must answer before that one is struck: %s",
			dead, answers[index].Error)
	case strike.predecessor:
		strike.successor = answers[index].Report.Host.ID
	case answers[index].takesPart():
		if blocked := slices.DeleteFunc(strike.blocked, func(b Blockage) bool { return !b.isDamaged(dead) }); len(blocked) > 0 {
			return &Strike{dead: dead, blocked: blocked, reachable: []Member{answers[index].Member}, damaged: true}, nil
		}
		return nil, fmt.Errorf("%s is running; no log waits for an earlier host of that name. "+
			"If other nodes cannot reach it, mend the network or stop it first", dead)
	}
	for _, answer := range answers {
		if answer.takesPart() {
			strike.reachable = append(strike.reachable, answer.Member)
		}
	}
	if len(strike.reachable) == 0 {
		return nil, errors.New("no node answered; is the cluster running?")
	}
	return strike, nil
}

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
	}
	return text.String()
}

// Damaged reports whether the strike is of a running machine's damaged data. Only that machine is told.
func (s *Strike) Damaged() bool { return s.damaged }

// Carry tells every reachable node, and returns how many took the strike.
func (s *Strike) Carry(ctx context.Context) (told int, err error) {
	if s.predecessor && !s.PoweredOff {
		return 0, fmt.Errorf("nothing was changed; a strike of the host that %s had before takes --%s", s.dead, PoweredOffFlag)
	}
	words := []string{"TIDEMARK", "STRIKE", s.dead}
	if s.predecessor {
		words = append(words, "REPLACED-BY", strconv.FormatUint(s.successor, 10))
	} else if s.PoweredOff {
		words = append(words, "POWERED-OFF")
	}
	outcomes := make(chan error)
	for _, member := range s.reachable {
		go func() {
			if _, err := Call(ctx, member.Address, words...); err != nil {
				outcomes <- fmt.Errorf("%s did not take the strike, so run this again: %w", member.Name, err)
			} else {
				outcomes <- nil
			}
		}()
	}
	for range s.reachable {
		if failure := <-outcomes; failure != nil {
			err = errors.Join(err, failure)
		} else {
			told++
		}
	}
	return told, err
}
