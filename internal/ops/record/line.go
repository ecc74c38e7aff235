package record

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// AppendLine appends the record as a line of JSON, with its end.
func (r *Record) AppendLine(line []byte) []byte {
	line = appendText(append(line, `{"key":`...), r.Key)
	line = appendText(append(line, `,"type":`...), string(r.Type))
	if r.Deadline != 0 {
		line = strconv.AppendInt(append(line, `,"deadline":`...), r.Deadline, 10)
	}
	line = r.appendValue(append(line, `,"value":`...))
	return append(line, "}\n"...)
}

func (r *Record) appendValue(line []byte) []byte {
	if r.Type == String {
		return appendText(line, r.Elements[0][0])
	}
	line = append(line, '[')
	for index, element := range r.Elements {
		if index > 0 {
			line = append(line, ',')
		}
		switch r.Type {
		case Set:
			line = appendText(line, element[0])
		case Stream:
			line = appendText(append(line, `{"id":`...), r.IDs[index])
			line = appendWords(append(line, `,"fields":`...), element)
			line = append(line, '}')
		default:
			line = appendWords(line, element)
		}
	}
	return append(line, ']')
}

func appendWords(line []byte, words Element) []byte {
	line = append(line, '[')
	for index, word := range words {
		if index > 0 {
			line = append(line, ',')
		}
		line = appendText(line, word)
	}
	return append(line, ']')
}

// strict refuses a name that it does not know, since a misspelt deadline would otherwise be lost in silence.
var strict = json.RejectUnknownMembers(true)

// examples shows the value of each type.
var examples = map[Type]string{
	String:    `"text"`,
	Hash:      `[["field","value"],...]`,
	Stream:    `[{"fields":["field","value",...]},...]`,
	Set:       `["member",...]`,
	SortedSet: `[["member","1.5"],...]`,
}

// ParseLine reads what AppendLine wrote, but for the ids. With an error, it returns the key if it got that far.
func ParseLine(line []byte) (Record, error) {
	var parsed struct {
		Key      *Text          `json:"key"`
		Type     Type           `json:"type"`
		Deadline *int64         `json:"deadline"`
		Value    jsontext.Value `json:"value"`
	}
	err := json.Unmarshal(line, &parsed, strict)
	r := Record{Type: parsed.Type}
	if parsed.Key != nil {
		r.Key = string(*parsed.Key)
	}
	switch {
	case err != nil:
		return r, explain(err)
	case parsed.Key == nil || parsed.Type == "" || parsed.Value == nil:
		return r, errors.New(`it needs a "key", a "type" and a "value"`)
	case examples[r.Type] == "":
		return r, NoSuchType(r.Type)
	case parsed.Deadline != nil && *parsed.Deadline < earliestDeadline:
		return r, errDeadline
	case parsed.Deadline != nil:
		r.Deadline = *parsed.Deadline
	}
	r.Elements, err = parseValue(r.Type, parsed.Value)
	if err != nil || len(r.Elements) == 0 {
		return r, fmt.Errorf(`the "value" of a %s must look like %s`, r.Type, examples[r.Type])
	}
	return r, r.checkDistinct()
}

// earliestDeadline is in 1973. An earlier one is in seconds, or is a lifetime, and would drop its key as expired.
const earliestDeadline = 100_000_000_000

var errDeadline = errors.New(`its "deadline" must be a whole number of milliseconds from 1970, or be left out`)

// NoSuchType returns the reason why a key of this type is not carried.
func NoSuchType(name Type) error { return fmt.Errorf("there is no type %.32q in Tidemark", name) }

// explain rewords the library's errors, which speak of Go's types.
func explain(err error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	if isSyntax {
		return fmt.Errorf("it is not one whole object of JSON, in UTF-8: %w at byte %d", syntax.Err, syntax.ByteOffset+1)
	}
	meaning, isMeaning := errors.AsType[*json.SemanticError](err)
	switch {
	case !isMeaning || meaning.JSONPointer == "":
		return errors.New("it is not an object of JSON; give one object on each line")
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf(`the name %.32q is unknown; a line has "key", "type", "deadline" and "value"`,
			meaning.JSONPointer.LastToken())
	case meaning.JSONPointer == "/deadline":
		return errDeadline
	}
	return fmt.Errorf("its %.32q is malformed", meaning.JSONPointer.LastToken())
}

var errShape = errors.New("an element has the wrong number of words")

func parseValue(of Type, value jsontext.Value) ([]Element, error) {
	switch of {
	case String:
		var text Text
		err := json.Unmarshal(value, &text, strict)
		return []Element{{string(text)}}, err
	case Set:
		return parseList(value, func(member Text) ([]Text, bool) { return []Text{member}, true })
	case Stream:
		return parseList(value, func(e entry) ([]Text, bool) { return e.Fields, len(e.Fields) > 0 && len(e.Fields)%2 == 0 })
	}
	return parseList(value, func(pair []Text) ([]Text, bool) { return pair, len(pair) == 2 })
}

type entry struct {
	ID     string `json:"id"`
	Fields []Text `json:"fields"`
}

func parseList[Item any](value jsontext.Value, wordsOf func(Item) (words []Text, ok bool)) ([]Element, error) {
	var items []Item
	err := json.Unmarshal(value, &items, strict)
	if err != nil {
		return nil, err
	}
	elements := make([]Element, len(items))
	for index, item := range items {
		words, ok := wordsOf(item)
		if !ok {
			return nil, errShape
		}
		elements[index] = make(Element, len(words))
		for at, word := range words {
			elements[index][at] = string(word)
		}
	}
	return elements, nil
}

func (r *Record) checkDistinct() error {
	if r.Type == Stream || len(r.Elements) == 1 {
		return nil
	}
	seen := make(map[string]bool, len(r.Elements))
	for _, element := range r.Elements {
		if seen[element[0]] {
			return fmt.Errorf("it has %.64q twice", element[0])
		}
		seen[element[0]] = true
	}
	return nil
}
