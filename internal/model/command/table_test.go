package command

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/wire"
)

// Logs hold these bytes, and the names of remembered replies depend on Reveals.
func TestTheStoredWritesKeepTheirEncodingsAndProperties(t *testing.T) {
	for _, c := range []struct{ line, encoded, properties string }{
		{"SET k v", "0b016b01017600", ""},
		{"DEL k", "0c016b0000", ""},
		{"INCR k", "0d016b0002", "reveals"},
		{"HSET k f v", "0e016b020166017600", ""},
		{"HDEL k f", "0f016b01016600", ""},
		{"HINCRBY k f 2", "10016b01016604", "reveals"},
		{"XADD k * f v", "11016b020166017600", ""},
		{"SET k v NX", "12016b01017600", "conditional"},
		{"SET k v XX", "13016b01017600", "conditional"},
		{"SET k v IFEQ w", "14016b020176017700", "conditional reveals"},
		{"DELIFEQ k v", "15016b01017600", "conditional reveals"},
		{"INCREX k LBOUND 2 UBOUND 3", "16016b00020406", "conditional reveals"},
	} {
		parsed, err := Parse(split(c.line))
		if err != nil {
			t.Fatal(err)
		}
		var w wire.Writer
		parsed.Encode(&w)
		if got := fmt.Sprintf("%x", w.Bytes); got != c.encoded || parsed.LeastVersion() != 1 {
			t.Errorf("%s is encoded as %s from version %d, want %s", c.line, got, parsed.LeastVersion(), c.encoded)
		}
		o := parsed.Operation
		got := [...]bool{o.Writes(), o.Conditional(), o.Reveals()}
		want := [...]bool{true, strings.Contains(c.properties, "conditional"),
			strings.Contains(c.properties, "reveals")}
		if got != want {
			t.Errorf("%s writes, is conditional, reveals: %v, want %v", c.line, got, want)
		}
	}
}

func TestTheRowsAreConsistent(t *testing.T) {
	for number, row := range table {
		o := Operation(number)
		if !o.known() && !reflect.ValueOf(row).IsZero() {
			t.Errorf("operation %d has no version", o)
		}
		strongRead := o == ReadTransaction || o == GetWatch || o == Reserved || o == ScriptReads
		if !o.Writes() && (o.Conditional() != strongRead || !o.Reveals()) {
			t.Errorf("operation %d is a read with a write's flags", o)
		}
	}
	for index, syntax := range Syntaxes {
		if SyntaxNamed([]byte(strings.ToLower(syntax.Name))) != &Syntaxes[index] {
			t.Errorf("%s is there twice, or cannot be looked up", syntax.Name)
		}
		if syntax.Usage == "" || syntax.Summary == "" {
			t.Errorf("%s has no help", syntax.Name)
		}
		if FitsArity(1, syntax.Arity) {
			t.Errorf("%s can be sent with no word after it, and Parse takes that for the key", syntax.Name)
		}
		hasOtherWords := syntax.Arity != 2 && syntax.Keys != EveryWord && syntax.Name != "ATOMIC"
		if hasOtherWords && syntax.parse == nil && syntax.step == nil {
			t.Errorf("%s has no parser, and would drop its arguments", syntax.Name)
		}
	}
}

// A row whose arguments or operands do not match its parser would work until a request was forwarded or logged.
func TestWhateverIsParsedSurvivesEncoding(t *testing.T) {
	reached := map[Operation]bool{
		Import: true, ImportDeadline: true, ImportParts: true, ImportMembers: true, LapseReservations: true, ImportReservations: true,
		WriteTransaction: true, ReadTransaction: true, GetWatch: true, // see transaction_test.go
		ScriptWrites: true, ScriptReads: true, // see script_test.go
	}
	for _, syntax := range Syntaxes {
		for _, rest := range []string{
			"7", "7 1", "7 1 2", "7 1 2 3", "7 1 2 3 4", "7 * 1 2", "7 1 NX", "7 1 XX", "7 1 IFEQ 2",
			"7 0 COUNT 1 BLOCK 2", "7 MAXLEN 1", "7 MINID 1-2",
			"7 LBOUND 1 UBOUND 2", "7 1-2 3-4 COUNT 5", "7 MATCH a TYPE b", "7 1 2 PX 3",
			"7 EX 1", "7 1 NX PXAT 2", "7 1 IFEQ 2 KEEPTTL", "7 1 IFEQ 2 GET",
			"7 0 MATCH a COUNT 2 BLOCK 3", "7 MAXLEN 1 * 2 3", "7 NX 1 2", "7 CH 1 2",
		} {
			parsed, err := Parse(split(syntax.Name + " " + rest))
			if err != nil || parsed.Several {
				continue
			}
			reached[parsed.Operation] = true
			var w wire.Writer
			parsed.Encode(&w)
			var decoded Command
			r := wire.NewReader(w.Bytes)
			decoded.Decode(r)
			if r.Err() != nil || describe(decoded) != describe(parsed) {
				t.Errorf("%s %s:\n got %s, %v\nwant %s",
					syntax.Name, rest, describe(decoded), r.Err(), describe(parsed))
			}
		}
	}
	for _, operation := range Operations() {
		if !reached[operation] {
			t.Errorf("no line above parses as operation %d; add its arguments", operation)
		}
	}
}

// describe gives what the core may look at.
func describe(c Command) string {
	c.Shape = Plain
	c.Sole = false
	if c.Operation != IncrementBounded {
		c.Lower = 0
		c.Upper = 0
	}
	return fmt.Sprintf("%+v", c)
}

func TestAnUnknownOperationIsNotDecoded(t *testing.T) {
	for _, number := range []byte{0, 255} {
		r := wire.NewReader([]byte{number, 1, 'k', 0, 0})
		new(Command).Decode(r)
		if r.Err() == nil {
			t.Errorf("operation %d was decoded", number)
		}
	}
}
