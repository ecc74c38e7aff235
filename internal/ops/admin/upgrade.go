package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/model/version"
)

// UpgradeStep is the argument of TIDEMARK UPGRADE: one phase, with what each machine has said.
type UpgradeStep struct {
	To       version.Number              `json:"to"`
	Activate bool                        `json:"activate,omitempty"` // or else raise the floor
	Said     map[string]topology.Support `json:"said"`
}

// Apply is a placement.Change. It judges the step by the very map that it changes, and so misses no machine that has
// just been added.
func (s UpgradeStep) Apply(layout *topology.Map) error {
	if s.Activate {
		return layout.Activate(s.To, s.Said)
	}
	return layout.RaiseFloor(s.To, s.Said)
}

// Upgrade makes a version active. No release that lacks it can be used afterwards.
//
// Check is given the version that is still active, once every node runs this release. If it fails the upgrade stays
// unfinished, so an interruption cannot get a cluster past it.
func (m *Mover) Upgrade(ctx context.Context, to version.Number, check func(active version.Number) error) error {
	if err := m.refresh(ctx); err != nil {
		return err
	}
	if max(m.layout.Gate.Active, version.Oldest) >= to {
		if err := m.spreadVersion(ctx, m.layout.Gate.Active); err != nil {
			return err
		}
		fmt.Fprintf(m.Progress, "Version %d is active already.\n", max(m.layout.Gate.Active, version.Oldest))
		return nil
	}
	if err := m.takeStep(ctx, UpgradeStep{To: to}, 0); err != nil {
		return fmt.Errorf("version %d is not active: %w", to, err)
	}
	fmt.Fprintf(m.Progress, "The floor is version %d. Earlier releases can no longer be used.\n", to)
	if err := check(m.layout.Gate.Active); err != nil {
		return fmt.Errorf("version %d is not active yet: %w", to, err)
	}
	if err := m.takeStep(ctx, UpgradeStep{To: to, Activate: true}, changePatience); err != nil {
		return fmt.Errorf("version %d is not active yet; look at `tidemark status`, and run this again: %w", to, err)
	}
	if err := m.spreadVersion(ctx, to); err != nil {
		return err
	}
	fmt.Fprintf(m.Progress, "Version %d is active.\n", to)
	return nil
}

func (m *Mover) spreadVersion(ctx context.Context, active version.Number) error {
	if err := m.spread(ctx, func() bool { return m.layout.Gate.Active >= active }); err != nil {
		return fmt.Errorf("version %d is active, but has yet to reach every node: %w", active, err)
	}
	return nil
}

// takeStep waits, for no longer than patience, until the machines' reports allow a step.
func (m *Mover) takeStep(ctx context.Context, step UpgradeStep, patience time.Duration) error {
	deadline := time.Now().Add(patience)
	for {
		if err := m.refresh(ctx); err != nil {
			return err
		}
		step.Said = map[string]topology.Support{}
		answers := Survey(ctx, MembersOf(m.layout))
		for _, answer := range answers {
			if answer.Report != nil {
				step.Said[answer.Name] = answer.Report.Support
			}
		}
		obstacle := step.Apply(m.layout.Clone())
		if obstacle == nil && step.Activate {
			obstacle = checkInStep(answers)
		}
		if obstacle == nil {
			break
		}
		if time.Now().After(deadline) {
			return obstacle
		}
		time.Sleep(mapPollInterval)
	}
	encoded, err := json.Marshal(step)
	if err == nil {
		_, err = m.change(ctx, "UPGRADE", string(encoded))
	}
	return err
}

// checkInStep refuses while there is a backlog, which one region would merge by other rules than the rest did.
func checkInStep(answers []Answer) error {
	o := Summarize(answers)
	for _, region := range o.Regions {
		for _, origin := range o.Regions {
			if behind := o.BehindMilliseconds[region][origin]; behind > WorryingLagMilliseconds {
				return fmt.Errorf("%s is %s behind %s, and must first catch up", region, duration(behind), origin)
			}
		}
	}
	return nil
}

// findVersions reports an upgrade that is due, unfinished, or has left a machine behind.
func (o *Overview) findVersions() {
	var floor, newest version.Number
	for _, answer := range o.Nodes {
		if answer.Report != nil {
			o.ActiveVersion = max(o.ActiveVersion, answer.Report.ActiveVersion)
			floor = max(floor, answer.Report.Support.Floor)
			newest = max(newest, answer.Report.Support.Newest)
		}
	}
	switch shutOut := o.unableToRun(floor); {
	case len(shutOut) > 0:
		o.addProblem(fmt.Sprintf("The cluster needs version %d, which %s cannot run.", floor,
			strings.Join(shutOut, ", ")),
			"Install the others' release there, and restart.")
	case floor > o.ActiveVersion:
		o.Warnings = append(o.Warnings, Problem{
			fmt.Sprintf("The upgrade to version %d is unfinished.", floor), "Run `tidemark upgrade` again.",
		})
	case newest > o.ActiveVersion && len(o.unableToRun(newest)) == 0:
		o.Warnings = append(o.Warnings, Problem{
			fmt.Sprintf("Version %d is active, and every node that answers can run version %d.", o.ActiveVersion,
				newest),
			"Run `tidemark upgrade` once you are sure that you will not go back to the earlier release.",
		})
	}
}

func (o *Overview) unableToRun(number version.Number) (names []string) {
	for _, answer := range o.Nodes {
		if answer.Report != nil && answer.Report.Support.Newest < number {
			names = append(names, answer.Name)
		}
	}
	slices.Sort(names)
	return names
}
