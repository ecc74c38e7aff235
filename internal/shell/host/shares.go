package host

import (
	"time"

	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/topology"
)

// What a node keeps for others that lag must not fill its disk, since they can copy a shard instead. So once the disk
// is no longer roomy, all its backlogs together get one part in backlogShare of it, and all its logs one in logShare.
const backlogShare, logShare = 16, 16

// shardsPerNode returns how many shards a node holds, or will once its region is balanced.
func shardsPerNode(cluster *topology.Map, self topology.NodeID) int64 {
	const copies = 3
	machines := 0
	for _, node := range cluster.Nodes {
		if node.Region == cluster.Nodes[self].Region && node.State != topology.Removed {
			machines++
		}
	}
	return int64(max(1, len(cluster.Held(self)), copies*len(cluster.Shards)/max(copies, machines)))
}

// mostBacklogBytes returns node.Limits.BacklogBytes, given the usual. A shard keeps a stream of each region's.
func (u diskUsage) mostBacklogBytes(shards int64, usual int) int {
	if u.totalBytes == 0 { // the system would not say
		return usual
	}
	return min(usual, int(u.totalBytes/backlogShare/shards/hlc.Regions))
}

// mostLogBytes returns what to give node.SetMostLogBytes.
func (u diskUsage) mostLogBytes(shards int64) int64 {
	const logsPerShard = 2
	if u.roomy() {
		return 0
	}
	return u.totalBytes / logShare / shards / logsPerShard
}

// worthShedding is false if the backlogs and their garbage are certainly far below their share. They lie outside the runs.
func (u diskUsage) worthShedding() bool { return u.stateBytes-u.runBytes > u.totalBytes/backlogShare/4 }

// squeeze says when backlogs are held to their share. To shed them makes the disk roomy again, but the region that is
// away must by then copy the shards anyway. So they stay bounded for some time, and do not fill the disk over and over.
type squeeze struct {
	wasRoomy          bool
	boundFor, shedFor time.Duration
}

// tick is called at each watchInterval. Sheds means that room has just run short, so that garbage should be freed at
// full speed. A disk that stays short of room is left to the usual pace, which spares its clients.
// So is one with no backlog to shed: each haste would make it roomy for a moment, and so bring about the next.
func (s *squeeze) tick(roomy, worthShedding bool) (squeezed, sheds bool) {
	const lingers, shedding = 10 * time.Minute, time.Minute
	s.boundFor, s.shedFor = max(0, s.boundFor-watchInterval), max(0, s.shedFor-watchInterval)
	if !roomy {
		s.boundFor = lingers
	}
	if !roomy && s.wasRoomy && worthShedding {
		s.shedFor = shedding
	}
	s.wasRoomy = roomy
	return s.boundFor > 0, s.shedFor > 0
}
