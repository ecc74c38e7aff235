package record

import (
	"encoding/base64"
	"errors"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/quayside/tidemark/internal/sys/terminal"
)

// Text is any bytes. In JSON it is a string if those are UTF-8, and otherwise {"base64":"..."}.
type Text string

var errNotText = errors.New(`give a string, a number or {"base64":"..."}`)

// MarshalJSON implements json.Marshaler.
func (t Text) MarshalJSON() ([]byte, error) { return appendText(nil, string(t)), nil }

func appendText(line []byte, text string) []byte {
	if utf8.ValidString(text) {
		quoted, _ := jsontext.AppendQuote(line, text) // it fails only for what is not UTF-8
		return terminal.Escape(quoted, len(line))
	}
	line = append(line, `{"base64":"`...)
	line = base64.StdEncoding.AppendEncode(line, []byte(text))
	return append(line, `"}`...)
}

// UnmarshalJSONFrom also takes a number, which it keeps digit for digit.
func (t *Text) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() == '{' {
		return t.decodeBinary(decoder)
	}
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '"' && token.Kind() != '0' {
		return errNotText
	}
	*t = Text(token.String())
	return nil
}

func (t *Text) decodeBinary(decoder *jsontext.Decoder) error {
	var binary struct {
		Bytes *[]byte `json:"base64"`
	}
	err := json.UnmarshalDecode(decoder, &binary)
	if err != nil {
		return err
	}
	if binary.Bytes == nil {
		return errNotText
	}
	*t = Text(*binary.Bytes)
	return nil
}
