// Package terminal keeps users' text from acting on the terminal that shows it.
package terminal

import (
	"fmt"
	"io"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Escape rewrites text from an offset on. Each character that could control a terminal or reorder a line becomes its escape in JSON,
// so JSON keeps its meaning. Line feeds and tabs stay, and a byte that is not UTF-8 becomes \ufffd.
func Escape(text []byte, from int) []byte {
	for from < len(text) && ' ' <= text[from] && text[from] <= '~' {
		from++
	}
	rest := string(text[from:])
	text = text[:from]
	for _, r := range rest {
		if r == '\n' || r == '\t' || !(r == utf8.RuneError || unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp)) {
			text = utf8.AppendRune(text, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			text = fmt.Appendf(text, `\u%04x`, unit)
		}
	}
	return text
}

// Escaping is a writer that escapes all that it is given. Each write must have whole characters.
type Escaping struct{ To io.Writer }

func (e Escaping) Write(text []byte) (int, error) {
	if _, err := e.To.Write(Escape(append([]byte(nil), text...), 0)); err != nil {
		return 0, err
	}
	return len(text), nil
}
