package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/version"
)

// Past these, lag and clock error are reported as problems.
const (
	WorryingLagMilliseconds   = 2000
	worryingClockMilliseconds = 250
)

// strongGroup stands where a regional group has its region's name. No region can be called this.
const strongGroup = "(strong)"

// Overview is a cluster's state, put together from its nodes' answers.
type Overview struct {
	Healthy bool     `json:"healthy"` // there are no problems
	Regions []string `json:"regions"`
	Nodes   []Answer `json:"nodes"`
	Shards  []Shard  `json:"shards"`
	// BehindMilliseconds gives, for each region, how far it trails each other one, by its worst node's account.
	BehindMilliseconds map[string]map[string]int64 `json:"behind_ms"`
	// DeadLinks lists the pairs of regions between which no frame passes directly.
	DeadLinks [][2]string `json:"dead_links,omitempty"`
	Blocked   []Blockage  `json:"blocked"`
	Problems  []Problem   `json:"problems"`
	// ActiveVersion is the latest that any node has active.
	ActiveVersion version.Number `json:"active_version"`
	// Warnings are risks that do no harm yet, so a cluster that has them may be healthy.
	Warnings []Problem `json:"warnings"`
}

// Shard names a shard's leaders. A leader is "" if no node that answered claims to be it.
type Shard struct {
	Shard           int               `json:"shard"`
	StrongLeader    string            `json:"strong_leader"`
	RegionalLeaders map[string]string `json:"regional_leaders"`
}

// Problem is something that an operator should know.
type Problem struct {
	What   string `json:"what"`
	Remedy string `json:"remedy"`
}

// groupName identifies a Raft group: a shard, and a region's name or strongGroup.
type groupName struct {
	shard int
	kind  string
}

// groupState is what a group's members say of it, taken together.
type groupState struct {
	leader        string
	leaderApplied uint64
	waitingFor    []string
	damaged       []string // the members that run, but count as absent
	awaitsRegions bool
	mayBeRunning  bool
	lostDisks     bool
	tooFew        bool
	allStruck     bool
	unrelated     []string
	replaced      []string
	outsiders     []string
	removed       []string
	trustable     []string // the regions of the members that an operator's word would set going
}

// Summarize builds an overview from a survey. It leaves out the nodes that know that they were removed.
func Summarize(answers []Answer) *Overview {
	removed := func(answer Answer) bool { return answer.Report != nil && answer.Report.Removed }
	answers = slices.DeleteFunc(slices.Clone(answers), removed)
	o := &Overview{Nodes: answers, Shards: []Shard{}, Blocked: []Blockage{}, Problems: []Problem{}, BehindMilliseconds: map[string]map[string]int64{}}
	groups := map[groupName]groupState{}
	for _, answer := range answers {
		if !slices.Contains(o.Regions, answer.Region) {
			o.Regions = append(o.Regions, answer.Region)
			o.BehindMilliseconds[answer.Region] = map[string]int64{}
		}
		if !answer.takesPart() {
			continue
		}
		behind := o.BehindMilliseconds[answer.Region]
		for origin, milliseconds := range answer.Report.BehindMilliseconds {
			behind[origin] = max(behind[origin], milliseconds)
		}
		for _, replica := range answer.Report.Replicas {
			regional, strong := groupName{replica.Shard, answer.Region}, groupName{replica.Shard, strongGroup}
			groups[regional] = groups[regional].with(answer.Member, replica.Regional)
			groups[strong] = groups[strong].with(answer.Member, replica.Strong)
		}
	}
	o.findClones()
	o.findUnbackedMaps()
	o.describeGroups(groups)
	o.findLoneVoters()
	o.findStoppedCopies()
	o.findUnaccounted()
	o.findPassedShards()
	o.findRepairs()
	o.findWaitingMoves()
	o.findAbsences()
	o.findNodeProblems()
	o.findDeadLinks()
	o.findLag()
	o.Warnings = append(rackWarnings(answers), slices.Concat(copyWarnings(answers), o.linkWarnings(), expiryWarnings(answers))...)
	o.findVersions()
	o.Warnings = append(o.Warnings, benchWarnings(answers)...)
	o.Warnings = append(o.Warnings, erasureWarnings(answers)...)
	o.Warnings = append(o.Warnings, asideWarnings(o.Regions, answers)...)
	o.Warnings = append(o.Warnings, undeclaredDiskWarnings(answers)...)
	o.Healthy = len(o.Problems) == 0
	return o
}

// copyWarnings says what a cluster gave up if it was founded with fewer than three nodes to a region.
func copyWarnings(answers []Answer) []Problem {
	const remedy = "Adding nodes does not change that. Restore a backup into a cluster founded with three or more in each region."
	keeps := func(copies int) bool {
		return slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Report != nil && answer.Report.Copies == copies })
	}
	switch {
	case keeps(1):
		return []Problem{{"This cluster is only for trying things out: each region keeps one copy. " +
			"On loopback it acknowledges causal and eventual writes from one disk, and elsewhere it refuses them.", remedy}}
	case keeps(2):
		return []Problem{{"Each region keeps only two copies of a shard, so losing one machine stops its writes.", remedy}}
	}
	return nil
}

func (g groupState) with(node Member, member status.Group) groupState {
	// A deposed leader may not know it yet; the real one has applied more.
	if member.Role == "leader" && member.Applied >= g.leaderApplied {
		g.leader, g.leaderApplied = node.Name, member.Applied
	}
	// Across a cut each side waits for the other. The larger side's word is the one to act on.
	if count := len(member.WaitingFor); count > 0 && (len(g.waitingFor) == 0 || count < len(g.waitingFor)) {
		g.lostDisks = member.LostDisks
		g.waitingFor = slices.Sorted(slices.Values(member.WaitingFor))
		g.mayBeRunning = member.MayBeRunning
		g.tooFew, g.allStruck = member.TooFew, member.AllStruck
		g.replaced = member.Replaced
		g.outsiders = member.Outsiders
		g.removed = member.Removed
	}
	if len(member.Unrelated) > 0 {
		g.unrelated, g.removed = member.Unrelated, member.Removed
	}
	if member.Damaged {
		g.damaged = append(slices.Clip(g.damaged), node.Name)
	}
	g.awaitsRegions = g.awaitsRegions || member.AwaitsRegions
	if member.Trustable && !slices.Contains(g.trustable, node.Region) {
		g.trustable = append(slices.Clip(g.trustable), node.Region)
	}
	return g
}

func (o *Overview) describeGroups(groups map[groupName]groupState) {
	leaderless := map[string][]int{}
	for _, name := range slices.SortedFunc(maps.Keys(groups), func(a, b groupName) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.kind, b.kind))
	}) {
		group, region := groups[name], name.kind
		if len(o.Shards) == 0 || o.Shards[len(o.Shards)-1].Shard != name.shard {
			o.Shards = append(o.Shards, Shard{Shard: name.shard, RegionalLeaders: map[string]string{}})
		}
		if shard := &o.Shards[len(o.Shards)-1]; name.kind == strongGroup {
			shard.StrongLeader, region = group.leader, ""
		} else {
			shard.RegionalLeaders[region] = group.leader
		}
		// A group that has a leader is not blocked, whatever a cut-off member thinks.
		waits := len(group.waitingFor) > 0 || group.awaitsRegions || len(group.unrelated) > 0
		if group.leader == "" && waits {
			o.addBlocked(region, name.shard, group)
		} else if group.leader == "" {
			leaderless[region] = append(leaderless[region], name.shard)
		}
	}
	o.findShardReleases()
	o.findDiskChecks()
	o.findMissingWrites()
	for _, blockage := range o.Blocked {
		o.Problems = append(o.Problems, blockage.problem())
	}
	for _, region := range slices.Sorted(maps.Keys(leaderless)) {
		o.addProblem("No leader in "+Blockage{Region: region, Shards: leaderless[region]}.subject()+".",
			"An election takes a moment. If this lasts, bring back a majority of the members.")
	}
}

func (o *Overview) addBlocked(region string, shard int, group groupState) {
	damaged := slices.DeleteFunc(slices.Clone(group.damaged), func(name string) bool { return !slices.Contains(group.waitingFor, name) })
	for index, known := range o.Blocked {
		sameWait := slices.Equal(known.WaitingFor, group.waitingFor) && known.AwaitsRegions == group.awaitsRegions && slices.Equal(known.Damaged, damaged)
		sameWait = sameWait && known.MayBeRunning == group.mayBeRunning && slices.Equal(known.Unrelated, group.unrelated)
		sameWait = sameWait && slices.Equal(known.Replaced, group.replaced) && slices.Equal(known.Outsiders, group.outsiders)
		sameWait = sameWait && known.TooFew == group.tooFew && known.AllStruck == group.allStruck && known.LostDisks == group.lostDisks
		if known.Region == region && sameWait && slices.Equal(known.Trustable, group.trustable) {
			o.Blocked[index].Shards = append(known.Shards, shard)
			return
		}
	}
	o.Blocked = append(o.Blocked, Blockage{
		Region: region, Shards: []int{shard}, WaitingFor: group.waitingFor, Damaged: damaged, AwaitsRegions: group.awaitsRegions,
		Trustable: group.trustable, MayBeRunning: group.mayBeRunning, TooFew: group.tooFew, AllStruck: group.allStruck,
		Unrelated: group.unrelated, Replaced: group.replaced, Outsiders: group.outsiders, Removed: group.removed, LostDisks: group.lostDisks,
	})
}

// findUnbackedMaps comes before the groups that wait, since those who have different maps each wait for the others, which are running.
func (o *Overview) findUnbackedMaps() {
	var refusers, holders, abandoned []string
	for _, answer := range o.Nodes {
		if answer.takesPart() && answer.Report.UnbackedFrom != "" {
			refusers, holders = append(refusers, answer.Name), append(holders, answer.Report.UnbackedFrom)
			abandoned = append(abandoned, answer.Report.Abandoned...)
		}
	}
	if len(refusers) == 0 {
		return
	}
	list := func(names []string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
	}
	remedy := "Start the machines that are down, or mend the network: the map is taken once enough machines are heard to have it. " +
		"If they are lost, `tidemark strike NODE --addr ADDRESS --accept-loss`, with the address of a node that refuses it, gives up on each machine that it does without."
	if o.outnumberedEverywhere(holders) {
		remedy = fmt.Sprintf("Most machines of every region have gone back to before that map. If that was a restore which left out %s, stop each such machine, move its data folder aside, and start it empty. "+
			"If not, it may have the latest data: keep it, and see docs/troubleshooting.md#the-three-overrides.", list(holders)) + keepMovedFolders
	}
	o.addProblem(
		fmt.Sprintf("The shard map on %s is refused by %s: it does without %s, which may have the only copies of writes, and too few machines have it. Shards may wait for this.",
			list(holders), list(refusers), list(abandoned)), remedy)
}

// outnumberedEverywhere reports whether most machines of every region run with an earlier map than any of these has.
// It takes two regions to agree on a map, so only then is there a sign that the whole cluster has gone back.
func (o *Overview) outnumberedEverywhere(holders []string) bool {
	var versions []uint64
	for _, answer := range o.Nodes {
		if answer.takesPart() && slices.Contains(holders, answer.Name) {
			versions = append(versions, answer.Report.MapVersion)
		}
	}
	if len(versions) == 0 {
		return false
	}
	margin := map[string]int{}
	for _, answer := range o.Nodes {
		if answer.takesPart() && answer.Report.MapVersion < slices.Min(versions) {
			margin[answer.Region]++
		} else {
			margin[answer.Region]--
		}
	}
	return !slices.ContainsFunc(o.Regions, func(region string) bool { return margin[region] <= 0 })
}

// findStoppedCopies reports the shards that have a leader in a region, and still may not serve there.
func (o *Overview) findStoppedCopies() {
	for _, region := range o.Regions {
		var forked, rivalled, outdated []int
		rival := ""
		for _, answer := range o.Nodes {
			if answer.Region != region || !answer.takesPart() {
				continue
			}
			for _, replica := range answer.Report.Replicas {
				if replica.Forked && !slices.Contains(forked, replica.Shard) {
					forked = append(forked, replica.Shard)
				}
				if replica.Outdated && !slices.Contains(outdated, replica.Shard) {
					outdated = append(outdated, replica.Shard)
				}
				if replica.Rival != "" && !slices.Contains(rivalled, replica.Shard) {
					rivalled, rival = append(rivalled, replica.Shard), replica.Rival
				}
			}
		}
		if len(rivalled) > 0 {
			o.addProblem(
				fmt.Sprintf("WAITING in %s: %s. Its disks hold writes that a recovery recorded in %s went on without.",
					region, describeShards(rivalled), rival),
				"If this lasts, find which region was given disks from before a recovery. Stop its machines, move their data "+
					"folders aside, and start them empty. Empty one region only: the other has the present history."+keepMovedFolders)
		}
		if len(outdated) > 0 {
			o.addProblem(
				fmt.Sprintf("WAITING in %s: %s. Its disks hold writes that a recovery went on without, and the strong log has writes from after that.",
					region, describeShards(outdated)),
				"If this lasts, give any region disks from after that recovery. Or stop this region's machines, move their data folders aside, and start them "+
					"empty, which leaves out what only they hold. Or move all three regions' folders aside, and restore them together from snapshots of one time."+keepMovedFolders)
		}
		if len(forked) > 0 {
			o.addProblem(
				fmt.Sprintf("STOPPED in %s: %s. It went on, by an operator's word, from disks that had gone back.",
					region, describeShards(forked)),
				"Stop the region's machines, move their data folders aside, and start them empty to refill from the "+
					"other regions. That leaves out the writes that only this region has."+keepMovedFolders)
		}
	}
}

// findWaitingMoves says why an add, a drain or a replacement does not end.
func (o *Overview) findWaitingMoves() {
	heldUp := map[string][]int{} // by the machine that they wait for
	for _, answer := range o.Nodes {
		if !answer.takesPart() {
			continue
		}
		for _, replica := range answer.Report.Replicas {
			for _, name := range replica.Regional.MoveWaitsFor {
				if !slices.Contains(heldUp[name], replica.Shard) {
					heldUp[name] = append(heldUp[name], replica.Shard)
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(heldUp)) {
		o.addProblem(
			fmt.Sprintf("The move of %s waits for %s, which is to keep a copy and is away.", describeShards(heldUp[name]), name),
			fmt.Sprintf("Bring %s back. Or have it replaced, by `tidemark drain %[1]s` or by waiting for dead_after. That takes a machine to spare: "+
				"add one, or take back the one that is being drained with `tidemark add`.", name))
	}
}

// findUnaccounted reports the regions for which strong requests wait.
func (o *Overview) findUnaccounted() {
	const otherwise = " If no disk had been restored or replaced before that start, `tidemark trust-disks --" +
		StrongLogsFlag + "` for the regions that had rebooted ends it too, unless they have rebooted again since, or the wait is left from an earlier start."
	o.findWaitsWithIDs(func(replica status.Replica) []string { return replica.Unaccounted },
		"may survive in", "This takes a moment once every region is in reach and serves the shard. A region that cannot return is not waited for once its machines are struck, "+
			"if both others serve the shard. If one does not, start the lost region's machines on empty disks."+otherwise)
	const untilShown = "This ends when those can be shown: bring back any shard that has stopped, and any region that is cut off." + otherwise
	o.findWaitsWithIDs(func(replica status.Replica) []string { return replica.Unsearched },
		"may be among many that have arrived but cannot be shown yet, from", "They are being searched, at thousands a second. "+untilShown)
	o.findWaitsWithIDs(func(replica status.Replica) []string { return replica.LostAndHidden },
		"is among those that have arrived but cannot be shown yet, from", "Only the keys of such writes wait. "+untilShown)
}

func (o *Overview) findWaitsWithIDs(awaitedBy func(status.Replica) []string, where, advice string) {
	o.findWaitsForRegions(awaitedBy, "Strong requests wait in %s: %s. The strong log has started with no proof of its disks, and a write that it lost "+where+" %s.", advice)
}

// findPassedShards reports the shards that a region's frontier has gone on without, and that cannot catch up.
func (o *Overview) findPassedShards() {
	o.findWaitsForRegions(func(replica status.Replica) []string { return replica.Lacks },
		"Fresh tokens are refused in %s: %s. The copy there lacks writes of %s, whose later writes the other shards show.",
		"Mend the cut, or bring back the shard's machines in that region. It then catches up by itself. Eventual reads work meanwhile.")
}

// findWaitsForRegions gives format a region, its shards that wait, and the regions that they await.
func (o *Overview) findWaitsForRegions(awaitedBy func(status.Replica) []string, format, advice string) {
	for _, region := range o.Regions {
		var shards []int
		var awaited []string
		for _, answer := range o.Nodes {
			if answer.Region != region || !answer.takesPart() {
				continue
			}
			for _, replica := range answer.Report.Replicas {
				if origins := awaitedBy(replica); len(origins) > 0 {
					shards, awaited = append(shards, replica.Shard), append(awaited, origins...)
				}
			}
		}
		if len(shards) > 0 {
			slices.Sort(shards)
			slices.Sort(awaited)
			o.addProblem(fmt.Sprintf(format, region, describeShards(slices.Compact(shards)), strings.Join(slices.Compact(awaited), ", ")), advice)
		}
	}
}

func (o *Overview) findNodeProblems() {
	var joining, resweeping []string
	hearers := map[string][]string{} // those who cannot hear the same running nodes
	for _, answer := range o.Nodes {
		report := answer.Report
		if report == nil {
			continue
		}
		if report.Withdrawn {
			o.addProblem(fmt.Sprintf("%s has given up its place: %s.", answer.Name, report.DescribeHang()),
				"The others treat it as dead. It returns by itself if the disk answers; otherwise replace the disk.")
			continue
		}
		if strangers := o.unawareOf(answer); len(strangers) > 0 && !report.Ready {
			o.addProblem(fmt.Sprintf("%s is not in the shard map of %s.", answer.Name, strings.Join(strangers, ", ")),
				"If this lasts, their disks are from before it was added, and they lack the writes since. Give them their later disks. "+
					"Failing that, stop it, move its data folder aside, start it empty and `tidemark add` it."+keepMovedFolders)
			continue
		}
		if report.DiskHung() {
			o.addProblem(fmt.Sprintf("%s cannot write: %s.", answer.Name, report.DescribeHang()),
				"Look in its kernel's log, and restart no other node. It will soon give up its place.")
		} else if report.DiskFull {
			o.addProblem(answer.Name+" refuses writes: its disk is full or stuck.", "Free space or mend the disk. It resumes by itself.")
		} else if report.Unwell != "" {
			o.addProblem(fmt.Sprintf("%s is avoiding leadership: %s.", answer.Name, report.Unwell), "Check its disk, network and load. It resumes by itself.")
		}
		if report.EstrangedFrom != "" {
			o.addProblem(fmt.Sprintf("%s and %s have shard maps of different histories, which list different machines. Both keep their data.", answer.Name, report.EstrangedFrom),
				"Find out which is on a snapshot, or on a disk that was given up. Stop it, move its data folder aside, and start it empty."+keepMovedFolders)
		}
		if offset := report.ClockErrorMilliseconds; max(offset, -offset) > worryingClockMilliseconds {
			o.addProblem(fmt.Sprintf("%s's clock is off by %+d ms.", answer.Name, offset), "Set it right. Answers stay correct meanwhile.")
		}
		if report.AwaitsTime {
			o.addProblem(answer.Name+" cannot tell how long it was off, and refuses writes.",
				"Heal the cut, or bring back the absent machines. Or check your own clock, and run `tidemark trust-disks`. "+
					"If this lasts, set any wrong clock and restart its node, or risk the new writes by adding --accept-loss.")
		} else if report.servesInDoubt() {
			o.addProblem(fmt.Sprintf("%s cannot tell how long it was off, so the time is in doubt by %s.", answer.Name, duration(report.TimeDoubtMilliseconds)),
				"Keys with a TTL may be refused, or expire late. Bring back the absent machines. Or restart this node if its clock was wrong and is now right, and run `tidemark trust-disks`.")
		}
		if !report.Ready {
			joining = append(joining, answer.Name)
		} else if report.resweeping() {
			resweeping = append(resweeping, answer.Name)
		}
		if o.knowsOnlyTheRemoved(answer) {
			o.addProblem(fmt.Sprintf("%s has an old shard map, and waits for machines that have since been removed.", answer.Name),
				"If this lasts, it knows none of the present ones: give it the present configuration, and restart it.")
		} else if unheard := strings.Join(slices.DeleteFunc(slices.Clone(report.Silent), o.isDown), ", "); unheard != "" {
			hearers[unheard] = append(hearers[unheard], answer.Name)
		}
	}
	for _, unheard := range slices.Sorted(maps.Keys(hearers)) {
		o.addProblem(fmt.Sprintf("%s cannot hear the running %s.", strings.Join(hearers[unheard], ", "), unheard), "Check the network between them, and their logs.")
	}
	if len(resweeping) > 0 {
		o.addProblem("Checking strong writes after a region's recovery: "+strings.Join(resweeping, ", ")+".",
			"Scans and backups may be refused there meanwhile, and so may keys with a recent strong write. It needs the strong logs, and that region to serve.")
	}
	if len(joining) > 0 {
		o.addProblem("Not caught up: "+strings.Join(joining, ", ")+".", "Wait for this before restarting another node.")
	}
}

func (o *Overview) findLag() {
	for _, region := range o.Regions {
		for _, origin := range o.Regions {
			if behind := o.BehindMilliseconds[region][origin]; behind > WorryingLagMilliseconds {
				o.addProblem(fmt.Sprintf("%s is %s behind %s, so tokens from there may get BEHIND.", region, duration(behind), origin),
					"Look for a cut, or a shard with no leader in either region. With neither, this figure should fall; "+
						"if it keeps growing, a stream is stuck or cannot keep up, so look for errors in both regions' logs.")
			}
		}
	}
}

func (o *Overview) addProblem(what, remedy string) {
	o.Problems = append(o.Problems, Problem{what, remedy})
}

// knowsOnlyTheRemoved reports whether a node lacks the latest map, and none of the machines that it cannot hear is a member any more.
func (o *Overview) knowsOnlyTheRemoved(stale Answer) bool {
	hasLater := func(other Answer) bool {
		return other.Report != nil && other.Report.MapVersion > stale.Report.MapVersion
	}
	isAwaited := func(other Answer) bool { return slices.Contains(stale.Report.Silent, other.Name) }
	return len(stale.Report.Silent) > 0 && slices.ContainsFunc(o.Nodes, hasLater) && !slices.ContainsFunc(o.Nodes, isAwaited)
}

// unawareOf returns the running nodes that a node cannot hear, if all their maps are from before it was added.
func (o *Overview) unawareOf(added Answer) (names []string) {
	for _, other := range o.Nodes {
		if !other.takesPart() || !slices.Contains(added.Report.Silent, other.Name) {
			continue
		}
		if listed := other.Report.MapNodes; listed == 0 || listed > added.Report.MapIndex {
			return nil
		}
		names = append(names, other.Name)
	}
	return names
}

func (o *Overview) isDown(name string) bool {
	return slices.ContainsFunc(o.Nodes, func(answer Answer) bool { return answer.Name == name && !answer.takesPart() })
}

// Answered counts the nodes that gave a report.
func (o *Overview) Answered() (count int) {
	for _, answer := range o.Nodes {
		if answer.Report != nil {
			count++
		}
	}
	return count
}
