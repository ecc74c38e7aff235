package transport

import (
	"fmt"

	"github.com/quayside/tidemark/internal/model/version"
)

// Format numbers the form of greetings. Since 13 a hello has the versions that its sender can run, so it need not rise
// with them.
const Format = 13

// checkVersions fails unless a caller has a version in common with this node.
//
// Frames need one at or above the cluster's floor. A question does not, so that an earlier release can learn of the
// floor.
func (e *Endpoint) checkVersions(greeting hello) error {
	own := version.Runs()
	if joined := e.membership.Load(); joined != nil && greeting.Question == nil {
		own = runsIn(joined)
	}
	if !own.Overlaps(greeting.Versions) {
		return fmt.Errorf("it runs %v and its caller %v; install the later release on the one that lacks it", own,
			greeting.Versions)
	}
	return nil
}

func runsIn(joined *membership) version.Range {
	return version.Range{Oldest: max(version.Oldest, joined.layout.Gate.Floor), Newest: version.Newest}
}
