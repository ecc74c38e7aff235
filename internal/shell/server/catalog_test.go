package server

import (
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
)

// example returns a well-formed command on a key.
func example(t *testing.T, syntax command.Syntax, key string) string {
	for _, rest := range []string{"", " 1", " 1 2", " * 1 2", " 1 2 PX 3", " 0", " MAXLEN 1"} {
		line := syntax.Name + " " + key + rest
		if _, err := command.Parse(wordsOf(line)); err == nil {
			return line
		}
	}
	t.Fatalf("no example of %s parses", syntax.Name)
	return ""
}

func wordsOf(line string) (words [][]byte) {
	for word := range strings.FieldsSeq(line) {
		words = append(words, []byte(word))
	}
	return words
}

// Going through the table covers commands that are added later.
func TestEveryCommandOnAKeyNeedsItsRight(t *testing.T) {
	shop := startGuarded(t, Limits{}).dialAs("shop")
	for _, syntax := range command.Syntaxes {
		if syntax.Keys == command.NoWord {
			continue
		}
		forbidden := example(t, syntax, "log:1") // which it may only write
		if syntax.Operation.Writes() {
			forbidden = example(t, syntax, "item:1") // which it may only read
		}
		strongest := "STRONG - "
		if syntax.Operation.WeakOnly() {
			strongest = "CAUSAL - "
		}
		shop.script(forbidden, "(error) NOPERM…", "STRONG - "+forbidden, "(error) NOPERM…",
			strongest+example(t, syntax, "cart:1"), "[…")
	}
}
