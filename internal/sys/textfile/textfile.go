// Package textfile reads the files that people edit by hand, as their editors save them.
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file's text in UTF-8. The file is in UTF-8, or in UTF-16 if it starts with a byte order mark.
func Read(path string) ([]byte, error) {
	text, err := ReadLoosely(path)
	if err != nil {
		return nil, err
	}
	number := 1
	for line := range bytes.Lines(text) {
		if !utf8.Valid(line) {
			return nil, fmt.Errorf("%s is not UTF-8 text at line %d; save it as UTF-8", path, number)
		}
		number++
	}
	return text, nil
}

// NewReader is for text that is too long to hold. It decodes as Read does, and leaves all checks to its caller.
func NewReader(text io.Reader) io.Reader {
	return transform.NewReader(text, unicode.BOMOverride(transform.Nop))
}

// ReadLoosely is Read for a format that ignores all but ASCII. It passes on bytes that are not UTF-8.
func ReadLoosely(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s is binary, or is UTF-16 with no byte order mark; save it as UTF-8 text", path)
	}
	return endLines(text), nil
}

// endLines puts a line feed in place of each carriage return that has none after it.
func endLines(text []byte) []byte {
	for at := range text {
		if text[at] == '\r' && !bytes.HasPrefix(text[at+1:], []byte("\n")) {
			text[at] = '\n'
		}
	}
	return text
}
