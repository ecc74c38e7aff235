// Package status owns the report that a node gives of itself.
package status

import (
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// Node is one node's view of itself and its surroundings.
type Node struct {
	Name       string `json:"name"`
	Region     string `json:"region"`
	MapVersion uint64 `json:"map_version"`
	// ActiveVersion is the version of the formats in which the node speaks.
	ActiveVersion version.Number `json:"active_version"`
	// Lanes is how many threads the node divides its shards among.
	Lanes int `json:"lanes,omitempty"`
	// EstrangedFrom names a peer whose shard map is of another history and lists other machines, so that this node cannot take it.
	EstrangedFrom string `json:"estranged_from,omitempty"`
	// UnbackedFrom names a peer whose later map this node refuses, since too few have it. Abandoned lists the machines which hold
	// shards by this node's map, and which that one has removed or calls dead.
	UnbackedFrom string   `json:"unbacked_from,omitempty"`
	Abandoned    []string `json:"abandoned,omitempty"`
	// Ready means that every replica here has caught up and can serve all three levels,
	// and has its votes back, so that another machine may restart.
	Ready bool `json:"ready"`
	// Unwell says why this node is avoiding leadership. It is empty on a healthy node.
	Unwell string `json:"unwell,omitempty"`
	// Apart means that its disk has hung, or it is isolated from its region, so that it cannot speak for that.
	Apart bool `json:"apart,omitempty"`
	// Silent lists the nodes that this one expects to hear from and does not.
	Silent []string `json:"silent,omitempty"`
	// Relayed lists the nodes of its own region that it hears only by way of another.
	Relayed []string `json:"relayed,omitempty"`
	// RelayedAbroad lists those of other regions.
	RelayedAbroad []string `json:"relayed_abroad,omitempty"`
	// Benched lists the nodes that it does not prefer as leaders, since they have lately lost a lead for answering late under load.
	Benched []string `json:"benched,omitempty"`
	// Linked says, for each other region in which it has peers, whether it has a working direct link with any.
	Linked map[string]bool `json:"linked,omitempty"`
	// BehindMilliseconds gives, for each other region, how far this region's
	// frontier trails the latest write known of there, or how long that region
	// has been silent. A time in which that wrote nothing before then does not count. It is zero when there is nothing to wait for.
	BehindMilliseconds map[string]int64 `json:"behind_ms"`
	// ClockErrorMilliseconds is how far the wall clock is ahead of the peers' clocks, beyond what the network's delay can explain.
	ClockErrorMilliseconds int64 `json:"clock_error_ms"`
	// AwaitsTime means that it refuses writes, since the wall clocks leave it in doubt how long its outage was.
	AwaitsTime bool `json:"awaits_time,omitempty"`
	// TimeDoubtMilliseconds is how much later the cluster's time may be than the node is sure of, as after a power cut.
	TimeDoubtMilliseconds int64     `json:"time_doubt_ms,omitempty"`
	Replicas              []Replica `json:"replicas"`
	// Leftovers lists the shards that have moved away, and whose copies are kept until their leaders let them go.
	Leftovers []int `json:"leftovers,omitempty"`
	// InProgress counts the requests that wait for something, a large one as several.
	InProgress int `json:"in_progress"`
	// Blocked counts the reads that wait in BLOCK, here or at another node for which this one watches.
	Blocked int `json:"blocked"`
	// SyncMicroseconds gives, for each store, how long a write has lately taken to become durable.
	SyncMicroseconds map[string]int64 `json:"sync_us"`
	// Counters only grow while the node runs.
	Counters map[string]uint64 `json:"counters"`
}

// Replica is a node's part in one shard.
type Replica struct {
	Shard    int   `json:"shard"`
	Regional Group `json:"regional"`
	Strong   Group `json:"strong"`
	// Voteless means that the shard is moving to this node or from it, and that the node passes its requests on meanwhile.
	Voteless bool `json:"voteless,omitempty"`
	// Spans is set while the replica takes in a long backlog that has been merged.
	Spans Spans `json:"spans,omitzero"`
	// Keys is how many the region's copy has, or nil if that is not known at present.
	Keys *int64 `json:"keys,omitempty"`
	// BacklogBytes is the size of the streams kept for regions that lack them.
	BacklogBytes uint64 `json:"backlog_bytes"`
	// ReservationsHeld counts those that await confirmation, and ReservationsKept the ids that are remembered after it.
	ReservationsHeld uint64 `json:"reservations_held,omitempty"`
	ReservationsKept uint64 `json:"reservations_kept,omitempty"`
	// Repairing is true while the region checks or rebuilds its copy from the others.
	Repairing bool `json:"repairing,omitempty"`
	// Serving is true if the replica answers requests, as it may while it is Repairing.
	Serving bool `json:"serving,omitempty"`
	// Awaits says what a repair waits for. It is empty if there is none, or if only the check of strong writes is left.
	Awaits Need `json:"awaits,omitempty"`
	// Resweeping is true while the region checks that it has every strong write, after some region has recovered.
	// Scans and backups wait for it. Other requests wait only for their own key.
	Resweeping bool `json:"resweeping,omitempty"`
	// Lacks names the regions whose later writes this one shows in other shards, and cannot get in this one. Tokens that may name them are refused.
	Lacks []string `json:"lacks,omitempty"`
	// MissingWrites names the regions that have lost a write which a client's token names or this replica's disk may have, and that no operator has given up.
	MissingWrites []string `json:"missing_writes,omitempty"`
	// Released names the regions for whose writes to this shard an operator has said not to wait, until they have come as far as that word.
	Released []string `json:"released,omitempty"`
	// Forked means that the region went on, by an operator's word, from disks that had in fact gone back, and
	// reused timestamps that the others had passed. Its copy of the shard has stopped for good, and must be emptied.
	Forked bool `json:"forked,omitempty"`
	// Rival names a region whose disks are of a history that recovered without what this region's hold, when this one
	// cannot simply copy it. The shard waits, and keeps both, until one region's copies are emptied.
	Rival string `json:"rival,omitempty"`
	// Outdated means that the strong log has writes from after a recovery which went on without what this region's disks hold,
	// and that no region has just the part that was kept. The shard waits, and keeps it all, until this region's copies are emptied.
	Outdated bool `json:"outdated,omitempty"`
	// LostPublications is how many strong outcomes the region gave up when it last returned from a strike with some.
	LostPublications uint64 `json:"lost_publications,omitempty"`
	// Unaccounted names the regions that may hold a strong write which the strong log has lost, and have yet to send it here.
	// Strong requests wait for them.
	Unaccounted []string `json:"unaccounted,omitempty"`
	// Unsearched names those that have sent it all, but too much of which is still hidden here to be searched for such a write. The wait is the same.
	Unsearched []string `json:"unsearched,omitempty"`
	// LostAndHidden names those among whose hidden writes such a one has been found. Strong requests wait only on its key.
	LostAndHidden []string `json:"lost_and_hidden,omitempty"`
}

// Need is what a region's copy of a shard must get before its repair can end.
type Need string

// The needs, in the order in which they arise.
const (
	NeedsVetting Need = "vetting" // a check of its strong writes against the strong log, after the region was struck
	NeedsAnswers Need = "answers" // both other regions' word on what they hold, and the strong log
	NeedsTable   Need = "table"   // a copy of another region's
	NeedsPast    Need = "past"    // the writes, mostly in other shards, on which what it has taken in depends
	// NeedsEmptying means that a purge has no table to copy, since both other regions have lost what this one has only in its own.
	NeedsEmptying Need = "emptying"
)

// Group is a node's part in one Raft group.
type Group struct {
	// Role is "joining", "catching up", "follower" or "leader".
	Role    string `json:"role"`
	Leader  string `json:"leader"` // empty when unknown
	Applied uint64 `json:"applied"`
	// Version is the log's own, as of that entry.
	Version version.Number `json:"version"`
	// SnapshotFrom names the machine whose snapshot this member is fetching, if any, and SnapshotBytes has come so far.
	SnapshotFrom  string `json:"snapshot_from,omitempty"`
	SnapshotBytes uint64 `json:"snapshot_bytes,omitempty"`
	// AwaitsTurn means that it needs a snapshot, and waits for the node's others to end.
	AwaitsTurn bool `json:"awaits_turn,omitempty"`
	// ArchivedBytes is the size of the entries that it keeps beyond its log, for a member that is away.
	ArchivedBytes int `json:"archived_bytes,omitempty"`
	// Prefix begins the stored rows of that snapshot, or else those of the member's state.
	Prefix []byte `json:"-"`
	// Damaged means that part of this member's copy has been set aside, and that it has not yet got that back from others.
	// Its group counts it as absent.
	Damaged bool `json:"damaged,omitempty"`
	// WaitingFor lists the machines that must return, or be struck, before the
	// group can go on. It is empty unless the group is blocked, or this member is cut off from most of it.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// AwaitsRegions means that the group's disks cannot prove that they have not gone back, so that
	// it serves nothing until both other regions have said what they hold. Only a regional log does this.
	AwaitsRegions bool `json:"awaits_regions,omitempty"`
	// Trustable means that the group waits, for machines or for regions, and that `tidemark trust-disks` would end the wait.
	Trustable bool `json:"trustable,omitempty"`
	// MayBeRunning means that a strike would end the wait only with the word that those in WaitingFor are powered off.
	MayBeRunning bool `json:"may_be_running,omitempty"`
	// TooFew means that no strike ends the wait until more members run, and AllStruck that those in WaitingFor have had one already.
	TooFew    bool `json:"too_few,omitempty"`
	AllStruck bool `json:"all_struck,omitempty"`
	// Replaced lists those in WaitingFor that are running on other hosts than before. The word is wanted for the earlier ones.
	Replaced []string `json:"replaced,omitempty"`
	// LostDisks means that those in WaitingFor are running, on disks that are empty or known to have gone back. The group waits for
	// their earlier disks, or for a strike of each. A regional log may find this out after it has a leader, which then reports it.
	LostDisks bool `json:"lost_disks,omitempty"`
	// CheckingDisk means that the member may yet note on its disk that the group waits for an earlier one. No disk should be changed meanwhile.
	CheckingDisk bool `json:"checking_disk,omitempty"`
	// Alone means that the member leads as the only voter, so that causal and eventual writes are refused until one of WaitingFor joins it.
	Alone bool `json:"alone,omitempty"`
	// Outsiders lists those in WaitingFor that do not hold the shard by this node's map. They may by a later history than that map's.
	Outsiders []string `json:"outsiders,omitempty"`
	// Removed lists those of the Outsiders, or of Unrelated, that the map has removed.
	Removed []string `json:"removed,omitempty"`
	// Unrelated means that the group waits because its disks are of histories that know nothing of each other.
	// It lists one machine of one history, and then the machines of the others.
	Unrelated []string `json:"unrelated,omitempty"`
	// MoveWaitsFor lists the absent machines without which the shard cannot finish moving in this region. Only a regional log's leader gives it.
	MoveWaitsFor []string `json:"move_waits_for,omitempty"`
}

// Fence is the reply to TIDEMARK FENCE: a node's strong-only prefixes, and its
// replicas once no write that it let through before it had them is under way.
type Fence struct {
	StrongOnly []string   `json:"strong_only"`
	MapVersion uint64     `json:"map_version"` // as the fence began
	Members    []string   `json:"members"`     // in that map
	Replicas   []Progress `json:"replicas"`
}

// Progress gives, for each region, the time up to which a replica holds its
// writes, and the time up to which they are all visible.
type Progress struct {
	Shard    int                  `json:"shard"`
	Held     hlc.Vector           `json:"held"`
	Shown    hlc.Vector           `json:"shown"`
	Lineages [hlc.Regions]Lineage `json:"lineages"`
}

// Lineage says which history of one region's writes a replica has. A region that was
// rolled back closes time over the writes that it lost, so times alone cannot show that they are missing.
type Lineage struct {
	// Epoch is the region's latest unclean recovery, or zero until the replica has all that came before it.
	Epoch hlc.Timestamp `json:"epoch"`
	// Strays counts writes that no stream carries, as in regional.Position.
	Strays int64 `json:"strays"`
}

// MayLack reports whether the other replica may have such writes that this one has not.
func (l Lineage) MayLack(other Lineage) bool {
	return l.Epoch != other.Epoch || l.Strays < other.Strays
}

// Location says where a key lives, as one node knows it.
type Location struct {
	Shard          int      `json:"shard"`
	Replicas       []string `json:"replicas"`
	StrongLeader   string   `json:"strong_leader"`
	RegionalLeader string   `json:"regional_leader"`
	// HasReservations means that some key of the shard has open ones. Only a node that holds the shard says so.
	HasReservations bool `json:"shard_has_reservations,omitempty"`
}

// Counters counts events by name, for operators and for tests that must prove
// that they reached a rare path.
type Counters map[string]uint64

// Spans is how far a replica has come with a merged backlog.
type Spans struct {
	Step SpanStep `json:"step"`
	// These are of the step. SecondsLeft goes by its speed so far, and is zero until that is known.
	DoneBytes   int     `json:"done_bytes"`
	TotalBytes  int     `json:"total_bytes"`
	SecondsLeft float64 `json:"seconds_left"`
}

// SpanStep is what a replica is doing with a merged backlog.
type SpanStep string

// The steps, in order. The backlog's writes show from the start of the last.
const (
	ReceivingSpans SpanStep = "receiving"
	AwaitingLeap   SpanStep = "waiting" // for the region's other shards
	FoldingSpans   SpanStep = "folding"
)
