package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/status"
)

// Blockage is a set of groups of one kind that wait for the same thing.
type Blockage struct {
	Region     string   `json:"region,omitempty"` // empty for strong groups
	Shards     []int    `json:"shards"`
	WaitingFor []string `json:"waiting_for"`
	// Damaged lists those of them that are running, but have set part of their copy aside.
	Damaged []string `json:"damaged,omitempty"`
	// AwaitsRegions means that the groups wait to hear what both other regions hold.
	AwaitsRegions bool `json:"awaits_regions,omitempty"`
	// Trustable lists the regions to name to `tidemark trust-disks`, if that would end the wait.
	Trustable []string `json:"trustable,omitempty"`
	// MayBeRunning means that a strike would end the wait only with the word that the machines are powered off.
	MayBeRunning bool `json:"may_be_running,omitempty"`
	// Released lists those of Shards for which the other regions no longer wait.
	Released []int `json:"released,omitempty"`
	// Checking lists the machines in the region that have lost disks and have yet to note that, if the groups wait for such disks.
	Checking []string `json:"checking,omitempty"`
	// OnlyTokens means that the groups serve, and refuse only the tokens that name what the lost disks held.
	OnlyTokens bool `json:"only_tokens,omitempty"`
	// These are as in status.Group.
	TooFew    bool     `json:"too_few,omitempty"`
	AllStruck bool     `json:"all_struck,omitempty"`
	LostDisks bool     `json:"lost_disks,omitempty"`
	Unrelated []string `json:"unrelated,omitempty"`
	Replaced  []string `json:"replaced,omitempty"`
	Outsiders []string `json:"outsiders,omitempty"`
	Removed   []string `json:"removed,omitempty"`
}

// noStrikeAnswers ends the remedy for a region that waits for the others to say what they hold.
const noStrikeAnswers = " A strike does not stand in for a region's answer: if one is lost, start its machines on empty disks, and then do as status asks."

// problem explains the wait, and gives the remedies from the safest down.
func (b Blockage) problem() Problem {
	if len(b.Unrelated) > 0 && len(b.Removed) > 0 {
		removed := strings.Join(b.Removed, ", ")
		return Problem{
			fmt.Sprintf("BLOCKED, by the removed %s: %s. The copy there may have writes that the members lack, and nothing is taken from a removed machine.", removed, b.subject()),
			fmt.Sprintf("Give the members their latest disks. Or stop %s, and strike each if you are then asked to. What only they hold is then left out.", removed) + keepMovedFolders,
		}
	}
	if len(b.Unrelated) > 0 {
		return Problem{
			fmt.Sprintf("BLOCKED, by disks of different histories: %s. The copy on %s and that on %s were begun without knowing "+
				"of each other, so nothing shows which is the later. All are kept as they are.",
				b.subject(), b.Unrelated[0], strings.Join(b.Unrelated[1:], ", ")),
			"Find out which machines are on snapshots, or on disks that were given up. Stop those, move their data folders aside, " +
				"and start them empty. What only they hold is then left out." + keepMovedFolders,
		}
	}
	absent := strings.Join(b.WaitingFor, ", ")
	if b.OnlyTokens {
		return b.missingWritesProblem()
	}
	if b.LostDisks {
		return b.lostDisksProblem()
	}
	if len(b.Replaced) > 0 {
		return Problem{
			fmt.Sprintf("BLOCKED, since other hosts have taken the names %s: %s. The earlier hosts could still serve a history of their own.",
				strings.Join(b.Replaced, ", "), b.subject()),
			fmt.Sprintf("Put the earlier hosts back, or power them off and run %s. "+
				"If the hosts are the same and only their identity has changed, run that too. "+
				"The wait may end before the last of them, which is then refused.",
				b.strikes()),
		}
	}
	var what string
	var remedies []string
	if len(b.WaitingFor) > 0 {
		what = fmt.Sprintf("BLOCKED, waiting for %s: %s. No majority is both within reach and sure of its disks, "+
			"and any absent member may hold the only copy of a write.", absent, b.subject())
		if len(b.Outsiders) > 0 {
			what += fmt.Sprintf(" The shard map does not count %s among them, but it could be an outdated map.", strings.Join(b.Outsiders, ", "))
		}
		if away := b.startable(); len(away) > 0 {
			remedies = []string{"Start " + strings.Join(away, ", ") + " or mend the network; an empty disk will do if its own is gone."}
		}
		if len(b.Removed) > 0 {
			remedies = append(remedies, fmt.Sprintf("If you still have the removed %s, start each on its own disk, at "+
				"its last address, with a configuration that lists it and any certificate that it needs. "+
				"It is asked what it holds, and stays removed.", strings.Join(b.Removed, ", ")))
		}
		for _, name := range b.Damaged {
			what += fmt.Sprintf(" %s is running, but counts as absent because its data is damaged.", name)
			remedies = append(remedies, fmt.Sprintf("Keep %s's data folder, with the damaged-N in it. "+
				"It refills by itself once the others have a leader.", name))
		}
	} else {
		what = fmt.Sprintf("BLOCKED, waiting for both other regions: %s. The disks in %s cannot prove that they "+
			"have not gone back, so it serves nothing until the others have said what they hold.",
			b.subject(), b.Region)
		remedies = []string{"Mend the cut, or bring back the other regions. It then resumes by itself, once the strong log works." + noStrikeAnswers}
	}
	if len(b.Trustable) > 0 {
		remedies = append(remedies, b.trustRemedy())
	}
	if b.TooFew {
		remedies = append(remedies, "No strike ends this until most of the members are running, on any disks.")
	}
	if len(b.WaitingFor) > 0 && !b.AllStruck {
		first := ""
		if b.MayBeRunning {
			first = "make sure that it is powered off, and "
		}
		remedies = append(remedies, fmt.Sprintf("To go on without what cannot return, %srun %s. "+
			"That could lose %s, if they are only on %s.", first, b.strikes(), b.writes(), absent))
	}
	if len(b.Released) > 0 {
		remedies = append(remedies, fmt.Sprintf("A release is in force for %s, whose keys refuse fresh tokens everywhere meanwhile.", describeShards(b.Released)))
	}
	awaited := slices.DeleteFunc(slices.Clone(b.Shards), func(shard int) bool { return slices.Contains(b.Released, shard) })
	if b.Region != "" && len(b.WaitingFor) > 0 && len(awaited) > 0 {
		remedies = append(remedies, fmt.Sprintf("Meanwhile %s's new writes show in no other region, and its checkouts fail on every shard. "+
			"`tidemark release SHARD %[1]s`, for %s, ends that and loses nothing, but a released shard's keys refuse fresh tokens everywhere.", b.Region, describeShards(awaited)))
	}
	return Problem{what, strings.Join(remedies, "\n")}
}

// strikes lists the commands that would end the wait.
func (b Blockage) strikes() string {
	flag := ""
	if b.MayBeRunning {
		flag = " --" + PoweredOffFlag
	}
	var commands []string
	for _, name := range b.WaitingFor {
		commands = append(commands, "`tidemark strike "+name+flag+"`")
	}
	return strings.Join(commands, ", ")
}

// startable lists the awaited machines that have only to be started, on any disk.
func (b Blockage) startable() []string {
	return slices.DeleteFunc(slices.Clone(b.WaitingFor), func(name string) bool {
		return b.isDamaged(name) || slices.Contains(b.Removed, name)
	})
}

func (b Blockage) isDamaged(name string) bool { return slices.Contains(b.Damaged, name) }

func (b Blockage) subject() string {
	noun := "log"
	if len(b.Shards) > 1 {
		noun = "logs"
	}
	return fmt.Sprintf("the %s %s of %s", cmp.Or(b.Region, "strong"), noun, describeShards(b.Shards))
}

func (b Blockage) writes() string {
	if b.Region == "" {
		return "strong writes"
	}
	return "causal and eventual writes made in " + b.Region + " that no other region has yet"
}

// findDiskChecks holds back the advice to change disks until every log on the named machines has durably noted which are in doubt.
func (o *Overview) findDiskChecks() {
	named := o.LostDisks()
	isChecking := func(replica status.Replica) bool { return replica.Regional.CheckingDisk }
	for _, answer := range o.Nodes {
		if !answer.takesPart() || !slices.Contains(named, answer.Name) || !slices.ContainsFunc(answer.Report.Replicas, isChecking) {
			continue
		}
		for index := range o.Blocked {
			if blockage := &o.Blocked[index]; blockage.LostDisks && blockage.Region == answer.Region {
				blockage.Checking = append(blockage.Checking, answer.Name)
			}
		}
	}
}

func (b Blockage) lostDisksProblem() Problem {
	what := fmt.Sprintf("BLOCKED, waiting for the earlier disks of %s: %s. The present disks are empty or may have gone back in time, "+
		"and the earlier ones may hold the only copies of %s.", strings.Join(b.WaitingFor, ", "), b.subject(), b.writes())
	if len(b.Checking) > 0 {
		return Problem{what, fmt.Sprintf("Change no disk yet: not every log on %s has finished checking its own. That takes a moment, "+
			"so run this again. If it lasts, first mend any cut or hung disk.", strings.Join(b.Checking, ", "))}
	}
	remedies := []string{"If those disks still exist, stop these nodes, put the disks back, and start the nodes."}
	if len(b.Trustable) > 0 {
		remedies = append(remedies, b.trustRemedy())
	}
	remedies = append(remedies, fmt.Sprintf("If they are gone, run `tidemark strike %s`. That gives up the writes that only they hold, for good. "+
		"If clones have taken the place of these machines, first power the earlier hosts off.", strings.Join(b.WaitingFor, " ")))
	if b.Region != "" {
		remedies = append(remedies, "Run that too if you have just put the right disks back, on all these machines, after "+b.Region+" had gone on from snapshots by itself. "+
			"The earlier disks are then the snapshots, and from version 6 the writes that only the present ones hold come back.")
	}
	return Problem{what, strings.Join(remedies, "\n")}
}

func (b Blockage) trustRemedy() string {
	words := strings.Join(b.Trustable, " ")
	if b.Region == "" {
		words += " --" + StrongLogsFlag
	}
	return fmt.Sprintf("If no running machine was restored from a snapshot or a copy, `tidemark trust-disks %s` ends the wait and loses nothing.", words)
}
