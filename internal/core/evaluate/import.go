package evaluate

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/quayside/tidemark/internal/model/cell"
	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/storage/table"
)

// A restore paces itself, and must not be refused for its cost.
var importWrites = meanings[write]{
	command.Import:         {apply: (*Writer).importCells, free: true},
	command.ImportMembers:  {apply: (*Writer).importCells, free: true},
	command.ImportParts:    {apply: (*Writer).importParts, free: true},
	command.ImportDeadline: {apply: (*Writer).importDeadline, free: true},
}

var replyBadName = errorReply(command.Invalid, "this is not the name of a value, a field or an entry")

// ReplyLateImport is for an import that could bring back a key whose tombstone is gone.
var ReplyLateImport = errorReply(command.Invalid, "keys have been deleted since the restore began; keep clients away until it ends")

// ErrOvertakenImport is for a deadline whose key may have been written since the step was made.
var ErrOvertakenImport = command.Errorf(command.Invalid, "the key has been written or its table copied since this step of a restore was made")

// ReplyOvertakenImport is that error as a reply.
var ReplyOvertakenImport = errorReply(ErrOvertakenImport.Class, ErrOvertakenImport.Message)

var replyOverdueImport = errorReply(command.Invalid, "this step of a restore was held up for too long")

// isOverdue reports whether an import of reservations is past the time in its Number, if it has one.
// Until then its ONCE id stops a repeat, which could bring back a row that has been released.
func (w *Writer) isOverdue(c *command.Command) bool {
	return c.Number != 0 && w.by.Stamp > hlc.Timestamp(c.Number)
}

// importCells writes cells under the names that they had in a backup, which keeps
// a Redis stream's ids. It leaves alone what has been written or deleted since the
// restore began, so a late repeat does no harm. It has no limit on size:
// concurrent writes may have taken the original past the usual one.
func (w *Writer) importCells(c *command.Command) []byte {
	w.record.LookAhead(len(c.Arguments)/2, func(index int) string { return string(c.Arguments[2*index]) })
	for index := 0; index < len(c.Arguments); index += 2 {
		name := string(c.Arguments[index])
		if c.Operation == command.ImportMembers && table.IsMember(name) {
			imported := w.importMember(name, c.Arguments[index+1], hlc.Timestamp(c.Number))
			if !imported {
				w.parts = nil
				return replyNotFloat
			}
			continue
		}
		if counted, adds := strings.CutPrefix(name, ImportedIncrement); adds && w.rules() && (namesCell(counted) || strings.HasPrefix(counted, table.SortedMembers)) {
			if !w.importIncrement(counted, c.Arguments[index+1], hlc.Timestamp(c.Number)) {
				w.parts = nil
				return replyNotInteger
			}
			continue
		}
		if !namesCell(name) {
			w.parts = nil
			return replyBadName
		}
		if old := w.record.Shown(name); !old.Live() && old.Stamp() <= hlc.Timestamp(c.Number) {
			w.put(name, old.Set(w.by, c.Arguments[index+1]))
		}
	}
	return replyOK
}

// ImportedIncrement comes before the name of a count that gets an increment, which is to outlast the rest of it.
const ImportedIncrement = "+"

// importIncrement reports false if the amount is no integer, or for a score no finite float. It begins a total of its own, which is hidden or shown as one.
func (w *Writer) importIncrement(name string, amount []byte, began hlc.Timestamp) bool {
	if strings.HasPrefix(name, table.SortedMembers) {
		change, err := command.ParseScore(amount)
		valid := err == nil && !math.IsInf(change, 0)
		if valid && w.record.Cell(name).LastWrite() <= began {
			written, _ := cell.Cell{}.AddScore(w.by, change)
			w.put(name, written)
		}
		return valid
	}
	written, valid := cell.Cell{}.AddText(w.by, amount)
	if old := w.record.Cell(name); old.LastWrite() <= began {
		w.put(name, written)
	}
	return valid
}

var replyBadParts = errorReply(command.Invalid, "these are not the parts of a key, in the order of their deadlines")

// importParts is importDeadline for a key whose parts go at different times. They were imported in that order.
func (w *Writer) importParts(c *command.Command) []byte {
	var stretches []cell.Stretch
	var last cell.Stretch
	for pair := range slices.Chunk(c.Arguments, 2) {
		through, throughErr := strconv.ParseUint(string(pair[0]), 10, 63)
		milliseconds, untilErr := strconv.ParseUint(string(pair[1]), 10, 63)
		stretch := cell.Stretch{Through: hlc.Timestamp(through), Until: hlc.Timestamp(min(milliseconds, command.MaxMilliseconds)) * 1000}
		if milliseconds == 0 {
			stretch.Until = hlc.Never
		}
		ordered := stretch.Through >= last.Through && stretch.Until >= last.Until && stretch.Through < w.by.Stamp
		if throughErr != nil || untilErr != nil || !ordered || len(stretches) == cell.MostParts {
			return replyBadParts
		}
		if stretch.Through > last.Through { // or the part is empty
			stretches = append(stretches, stretch)
		}
		last = stretch
	}
	if len(stretches) > 0 && TakesImportedDeadline(w.record, c) && !w.record.Leased() {
		plain := w.record.Cell("")
		w.put("", plain.InParts(w.by, stretches))
	}
	return replyOK
}

// importMember reports false if a sorted set's member has no score.
func (w *Writer) importMember(name string, value []byte, began hlc.Timestamp) bool {
	old := w.record.Cell(name)
	if old.Shown(w.record.From()).Live() || old.LastWrite() > began {
		return true
	}
	if strings.HasPrefix(name, table.Members) {
		w.put(name, old.Add(w.by, 0))
		return true
	}
	score, err := command.ParseScore(value)
	w.put(name, old.SetScore(w.by, score))
	return err == nil
}

// importDeadline gives a restored key its deadline, unless the key has been written since its cells were imported.
// That misses increments, and whatever has been collected. From version 4, the log keeps a late repeat from coming here.
func (w *Writer) importDeadline(c *command.Command) []byte {
	if TakesImportedDeadline(w.record, c) {
		w.changeLifetime(c.Lifetime)
	}
	return replyOK
}

// TakesImportedDeadline reports whether a key exists, and its cells show no write since they were imported.
func TakesImportedDeadline(record *table.Record, c *command.Command) bool {
	imported := hlc.Timestamp(c.Number)
	return exists(record) && !record.Cell("").WrittenAfter(imported) && record.ElementsLiveAfter(imported) == 0
}

func namesCell(name string) bool {
	isEntry := strings.HasPrefix(name, table.Entries) && len(name) == len(entryName(command.EntryID{}))
	return name == "" || isEntry || strings.HasPrefix(name, table.Fields)
}
