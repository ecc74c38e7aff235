package evaluate_test

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/model/version"
)

// One copy is 20 s behind, and does not take itself for stale. The other has collected the strong entry, and has a later one.
func TestANodeWhoseLagHasJustEndedGivesNoRemovedEntryAfterALaterOne(t *testing.T) {
	const earlier, later = hlc.Timestamp(10e6), hlc.Timestamp(30e6)
	p := newKeyPlay(t, keyKind{}, version.Newest)
	addAndFollow := func(by cell.Author, text, cursor string) string {
		record, history := p.copies[by.Origin], evaluate.KnownStreams{Detailed: true}
		parts, _ := p.writer.Write(record, p.parse("XADD k * text "+text), by)
		record.Merge(parts, hlc.Vector{by.Stamp})
		for region := range history.Streams {
			history.Streams[region] = evaluate.StreamHistory{Epochs: []evaluate.Epoch{{Kept: hlc.Never}}, Shown: by.Stamp}
		}
		return string(evaluate.Follow(nil, record, p.parse("XFOLLOW k "+cursor), &history))
	}
	first := addAndFollow(cell.Author{Origin: 0, Stamp: later}, "answer", "0")
	if !strings.Contains(first, "answer") {
		t.Fatalf("the first reply is %q", first)
	}
	if strings.Contains(addAndFollow(cell.Author{Origin: cell.Strong, Stamp: earlier}, "question", strings.Fields(first)[2]), "question") {
		t.Error("the follower got the question after its answer")
	}
}
