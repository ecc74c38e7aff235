package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/meter"
	"github.com/quayside/tidemark/internal/model/status"
	"github.com/quayside/tidemark/internal/model/topology"
	"github.com/quayside/tidemark/internal/sys/hostid"
	"github.com/quayside/tidemark/internal/sys/reactor"
	"github.com/quayside/tidemark/internal/sys/release"
)

// Report is the reply to TIDEMARK STATUS, and the source of a node's metrics.
// Unless the phase is Running, its Node has only a name and a region.
type Report struct {
	status.Node
	release.Build
	Phase              Phase           `json:"phase"`
	CPUSeconds         float64         `json:"cpu_seconds"`
	ResidentBytes      uint64          `json:"resident_bytes"`
	Disk               Disk            `json:"disk"`
	DiskFull           bool            `json:"disk_full,omitempty"` // or stuck; writes are refused
	Removed            bool            `json:"removed,omitempty"`   // from its cluster, though still running
	Requests           []meter.Reading `json:"requests"`
	CertificateExpires time.Time       `json:"certificate_expires,omitzero"` // zero without TLS
	// AuthorityExpiresFirst means that CertificateExpires is the end of an authority above the node's certificate.
	AuthorityExpiresFirst bool `json:"authority_expires_first,omitempty"`
	// Withdrawn means that the disk has hung for so long that the node has stopped talking to its peers.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// StartedAt tells one run of the node's process from the next.
	StartedAt time.Time `json:"started_at"`
	// LogLinesDropped counts the lines that the log's destination was too slow for, or refused.
	LogLinesDropped uint64 `json:"log_lines_dropped,omitempty"`
	// Host identifies the computer that the node runs on.
	Host hostid.Host `json:"host,omitzero"`
	// Rack is the one that the shard map gives, which is the one that placement goes by.
	Rack string `json:"rack,omitempty"`
	// LocalDisk is as in the node's configuration.
	LocalDisk bool `json:"local_disk,omitempty"`
	// Copies is how many nodes of its region hold each shard.
	Copies int `json:"copies,omitempty"`
	// MapNodes is how many machines the node's shard map has ever listed, and MapIndex its own place among them.
	MapNodes int `json:"map_nodes,omitempty"`
	MapIndex int `json:"map_index,omitempty"`
	// Support says which versions the node and its folder allow.
	Support topology.Support `json:"versions"`
	// SetAside lists the folders struck-N in the node's data folder.
	SetAside []string `json:"set_aside,omitempty"`
	// Damaged lists its folders damaged-N.
	Damaged []string `json:"damaged_folders,omitempty"`
	Erasure Erasure  `json:"erasure,omitzero"`
	// Local means that the node belongs to a local cluster, which has no racks.
	Local bool `json:"local,omitempty"`
	Work  Work `json:"work,omitzero"`
}

// Work is what a node's threads have done since it started.
type Work struct {
	Lanes       []reactor.Usage `json:"lanes"`
	ClientLoops []reactor.Usage `json:"client_loops"`
	// These are of the frames that it has sent to other nodes.
	Frames     uint64 `json:"frames"`
	FrameBytes uint64 `json:"frame_bytes"`
	// These are of the log store, which syncs once for each commit.
	Commits    uint64        `json:"commits"`
	CommitTime time.Duration `json:"commit_ns"`
}

// Phase says whether a node's core is taking events.
type Phase string

// A node is Starting until it has found its cluster and opened its stores.
const (
	Starting Phase = "starting"
	Running  Phase = "running"
	Stalled  Phase = "stalled"
	Stopping Phase = "stopping"
)

// Disk describes the disk that holds a data folder.
type Disk struct {
	FreeBytes  int64 `json:"free_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	// StoredBytes is what the node's two stores take of it.
	StoredBytes    int64 `json:"stored_bytes"`
	UnwrittenBytes int64 `json:"unwritten_bytes"`
	// Sublevels is how many of the state store's newest files a search may have to try.
	Sublevels int `json:"sublevels"`
	// HungMilliseconds is how long a write has waited with no answer at all from the disk, or a read for its own.
	HungMilliseconds int64 `json:"hung_ms"`
}

// A disk that has been silent for this long is reported as hung.
const worryingHangMilliseconds = 2000

// Keys returns how many keys the node's replicas have. It is not known while any of them is being counted.
func (r *Report) Keys() (keys int64, known bool) {
	for _, replica := range r.Replicas {
		if replica.Keys == nil {
			return 0, false
		}
		keys += *replica.Keys
	}
	return keys, true
}

// DiskHung reports whether the disk has stopped answering.
func (r *Report) DiskHung() bool { return r.Disk.HungMilliseconds >= worryingHangMilliseconds }

// DescribeHang says for how long the disk has hung.
func (r *Report) DescribeHang() string {
	return "its disk has hung for " + duration(r.Disk.HungMilliseconds)
}

// Obstacle says why requests of a level should go to another node, or is empty.
// Only the strong level depends on other regions, so a region that is cut off
// stays ready for the weaker two.
func (r *Report) Obstacle(level command.Level) string {
	switch {
	case r.Phase != Running:
		return string(r.Phase)
	case r.Removed:
		return "it was removed from its cluster"
	case r.DiskHung():
		return r.DescribeHang()
	case r.DiskFull:
		return "its disk is full or stuck"
	case r.Unwell != "":
		return r.Unwell
	}
	for _, replica := range r.Replicas {
		switch role := replica.Regional.Role; {
		case replica.Voteless: // for which it is like any node that does not hold the shard, however long the move waits
		case role != "leader" && role != "follower":
			return fmt.Sprintf("shard %d is %s", replica.Shard, role)
		case replica.Repairing && !replica.Serving:
			return fmt.Sprintf("shard %d is being repaired", replica.Shard)
		case replica.Regional.Leader == "":
			return fmt.Sprintf("shard %d has no leader in this region", replica.Shard)
		}
	}
	if level == command.Strong && !r.Ready {
		return "not every log here has its vote back and is in touch with its leader"
	}
	return ""
}

// servesInDoubt reports whether a local disk lets the node serve without knowing the time. Other disks wait, and say so.
func (r *Report) servesInDoubt() bool {
	const worryingMilliseconds = 2000
	serves := slices.ContainsFunc(r.Replicas, func(replica status.Replica) bool { return replica.Serving })
	return serves && r.LocalDisk && r.TimeDoubtMilliseconds > worryingMilliseconds
}

func (r *Report) resweeping() bool {
	return slices.ContainsFunc(r.Replicas, func(replica status.Replica) bool { return replica.Resweeping })
}
