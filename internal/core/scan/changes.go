package scan

import (
	"bytes"
	"time"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/prefixes"
	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/storage/changelog"
)

// NewFeedStep is NewStep for CHANGES, on a feed of some keys. Its COUNT limits what it finds, and not what it examines.
func NewFeedStep(c *command.Command, feed prefixes.Set) *Step {
	s := &Step{pattern: bytes.Clone(c.Pattern()), budget: mostExamined, hints: true}
	s.mostFound = int(min(max(c.Number, 1), mostExamined))
	s.starts = feed.Within(prefixes.OfPattern(s.pattern))
	return s
}

// Found returns how many keys the step has found.
func (s *Step) Found() int { return s.found }

// MostFound returns how many it may find.
func (s *Step) MostFound() int { return s.mostFound }

// MostCost returns about the longest that Follow can take over an excerpt from memory.
func (s *Step) MostCost(changes changelog.Excerpt) time.Duration {
	// Only what follows the pattern's literal start can be tried more than once.
	repeated := len(s.pattern) - len(prefixes.OfPattern(s.pattern))
	return time.Duration(changes.PackedBytes()*max(repeated, 1)) * patternByteCost
}

// Follow examines changes in order, and returns the position up to which it has left none out.
// It may run outside the core.
func (s *Step) Follow(changes changelog.Excerpt) (through changelog.Position) {
	finished := changes.Read(func(at changelog.Position, key []byte) bool {
		if s.full() {
			return false
		}
		s.cost += changeCost + time.Duration(len(key))*rowByteCost
		s.match(key)
		through = at
		return true
	})
	if finished {
		return changes.Through
	}
	return through
}

// FeedReply returns the reply to CHANGES.
func (s *Step) FeedReply(next command.FeedCursor, restarted bool) []byte {
	var flag int64
	if restarted {
		flag = 1
	}
	reply := resp.AppendInteger(resp.AppendBulk(resp.AppendArray(nil, 3), next.Text()), flag)
	return append(resp.AppendArray(reply, s.found), s.keys...)
}
