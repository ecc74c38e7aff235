package aside

import (
	"bytes"
	"strings"
	"time"

	"github.com/quayside/tidemark/internal/core/evaluate"
	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/keytype"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/storage/table"
)

// line is one line of the list. Each any is a record.Text, but for a stream entry's content, which is a list of
// those, and that of a set's member, which is true.
type line struct {
	Key    any    `json:"key"`
	Type   string `json:"type"`
	Field  any    `json:"field,omitempty"`
	Member any    `json:"member,omitempty"`
	ID     string `json:"id,omitempty"`
	// Copy and Cluster are nil where there is no value.
	Copy    any `json:"copy"`
	Cluster any `json:"cluster"`
	// These are in milliseconds from 1970, as PEXPIREAT takes them.
	CopyDeadline    uint64 `json:"copy_deadline,omitempty"`
	ClusterDeadline uint64 `json:"cluster_deadline,omitempty"`
	Certain         bool   `json:"certain"`
	Note            string `json:"note,omitempty"`
}

var notes = map[finding]string{
	lackingOrSuperseded: "the cluster has a later write here, and may or may not have had the copy's before that",
	lackingOrCollected:  "the cluster either never had the copy's write, or has deleted it and kept no trace",
	lackingOrExpired:    "this has expired in the copy, so the cluster lacks it only if it has extended the key",
	lackingOrRedone:     "the cluster may have redone the copy's write, and changed it since",
	outlivingOrExtended: "this has expired in the copy, by a deadline that the cluster never had, or has replaced",
	expiredOrDeleted:    "the cluster has deleted this, or has let it expire for lack of the copy's last change to the key's deadline",
}

const noteOfEqualValues = "the values are equal, but the cluster's comes from other writes, which may be repeats"

func newLine(held heldCell, theirs cell.Cell, found finding) line {
	l := line{Key: record.Text(held.key), Type: keytype.Value.String(), Certain: found == lacking, Note: notes[found]}
	content := valueOf
	field, isField := strings.CutPrefix(held.Name, table.Fields)
	switch {
	case isField:
		l.Type = keytype.Hash.String()
		l.Field = record.Text(field)
	case table.IsMember(held.Name):
		collection := table.CollectionOf(held.Name)
		l.Type = collection.String()
		l.Member = record.Text(held.Name[len(table.Members):])
		if collection == keytype.Set {
			content = func(cell.Cell) any { return true }
		}
	case held.Name != "":
		l.Type = keytype.RedisStream.String()
		l.ID = evaluate.EntryID(held.Name)
		content = entryOf
	case !held.Cell.Live() && !theirs.Live():
		l.Type = "deadline" // of a collection
	}
	l.CopyDeadline = deadlineOf(held.Cell)
	l.ClusterDeadline = deadlineOf(theirs)
	if held.expired && held.lifetime != nil {
		l.CopyDeadline = deadlineOf(held.lifetime.Cell)
	}
	if held.Cell.Live() && (!held.expired || found == lackingOrExpired) {
		l.Copy = content(held.Cell)
	}
	if theirs.Live() {
		l.Cluster = content(theirs)
	}
	sameValue := l.Copy != nil && theirs.Live() && bytes.Equal(held.Cell.Value(), theirs.Value())
	if l.Certain && sameValue && l.CopyDeadline == l.ClusterDeadline {
		l.Note = noteOfEqualValues
	}
	return l
}

// postponed turns the deadlines, which are by the cluster's time, into dates.
func (l line) postponed(delay time.Duration) line {
	for _, deadline := range []*uint64{&l.CopyDeadline, &l.ClusterDeadline} {
		if *deadline != 0 {
			*deadline += uint64(delay.Milliseconds())
		}
	}
	return l
}

func deadlineOf(plain cell.Cell) uint64 {
	if plain.Leased() {
		return uint64(plain.ChosenDeadline()) / 1000
	}
	if !plain.Deadline().Pending() {
		return 0
	}
	return uint64(plain.Deadline().At) / 1000
}

func valueOf(live cell.Cell) any { return record.Text(live.Value()) }

func entryOf(live cell.Cell) any {
	var words []any
	for _, word := range evaluate.EntryWords(live.Value()) {
		words = append(words, record.Text(word))
	}
	return words
}
