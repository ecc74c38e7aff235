package host

import "github.com/quayside/tidemark/internal/core/node"

// archiveShare is the part of the disk that the logs' archives may take.
// Of 4 TB that is seven hours of the writes that a machine sees at 2 million requests a second.
const archiveShare = 20

// sizeRepairs fits the limits to the disk, and returns node.Config.StoredBytes. An operator's dead_after is kept as it is.
func (h *host) sizeRepairs(limits *node.Limits) (storedBytes func() int64) {
	limits.ArchiveBytes = h.measureDisk().totalBytes / archiveShare
	if h.Config.DeadAfter != 0 {
		return nil
	}
	return h.state.Bytes
}
