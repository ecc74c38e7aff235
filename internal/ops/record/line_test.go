package record

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func randomText(random *rand.Rand) (text string) {
	pieces := []string{"a", "7", "é", "😀", "\x00", "\xff", "\xed\xa0\x80", "\n", `"`, `\`, "\u2028", "\ufffd", "\ufeff"}
	for range random.IntN(4) {
		text += pieces[random.IntN(len(pieces))]
	}
	return text
}

func TestEveryRecordComesBackFromItsLineAndFromNoPartOfIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	types := []Type{String, Hash, Stream, Set, SortedSet}
	words := map[Type]int{String: 1, Hash: 2, Stream: 4, Set: 1, SortedSet: 2}
	for round := range 500 {
		want := Record{Key: randomText(random), Type: types[round%len(types)], Deadline: random.Int64N(2) << 52}
		for index := range 1 + random.IntN(3) {
			element := Element{fmt.Sprint(randomText(random), index)}
			for len(element) < words[want.Type] {
				element = append(element, randomText(random))
			}
			want.Elements = append(want.Elements, element)
			want.IDs = append(want.IDs, "1-0")
		}
		if want.Type == String {
			want.Elements = want.Elements[:1]
		}
		line := want.AppendLine(nil)
		want.IDs = nil
		got, err := ParseLine(line)
		if err != nil || !reflect.DeepEqual(got, want) || !json.Valid(line) || strings.Count(string(line), "\n") != 1 {
			t.Fatalf("%s gives %#v, %v", line, got, err)
		}
		cut := line[:random.IntN(len(line)-1)]
		_, err = ParseLine(cut)
		if err == nil {
			t.Fatalf("%s is accepted", cut)
		}
	}
}

func TestANumberKeepsItsDigits(t *testing.T) {
	got, err := ParseLine([]byte(`{"value": 9007199254740993, "deadline": null, "type": "string", "key": "n"}` + "\r\n"))
	if err != nil || got.Elements[0][0] != "9007199254740993" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestALineThatCouldBeMisreadIsRefused(t *testing.T) {
	for line, complaint := range map[string]string{
		`[{"key":"k"}]`:                                                 "one object on each line",
		`{"key":"k","value":"v"}`:                                       `needs a "key", a "type"`,
		`{"key":"k","type":"string","value":null}`:                      "must look like",
		`{"key":"k","type":"string","value":{}}`:                        "must look like",
		`{"key":{"base64":"!"},"type":"string","value":"v"}`:            `"base64" is malformed`,
		`{"key":"k","type":"string","value":"\ud800"}`:                  "surrogate",
		`{"key":"k","type":"string","value":"caf` + "\xe9\"}":           "invalid UTF-8",
		`{"key":"k","type":"string","value":"v","value":"w"}`:           "duplicate",
		`{"key":"k","type":"string","value":"v"}{"key":"l"}`:            "not one whole object",
		`{"key":"k","type":"string","value":"v","ttl":60}`:              `"ttl" is unknown`,
		`{"key":"k","type":"string","value":"v","deadline":4102444800}`: "milliseconds",
		`{"key":"k","type":"string","value":"v","deadline":"tomorrow"}`: "milliseconds",
		`{"key":"k","type":"list","value":["a"]}`:                       `no type "list"`,
		`{"key":"k","type":"hash","value":[]}`:                          "must look like",
		`{"key":"k","type":"hash","value":[["f","v","w"]]}`:             "must look like",
		`{"key":"k","type":"hash","value":[["f","v"],["f","w"]]}`:       `"f" twice`,
		`{"key":"k","type":"stream","value":[{"fields":["f"]}]}`:        "must look like",
	} {
		_, err := ParseLine([]byte(line))
		if !strings.Contains(fmt.Sprint(err), complaint) {
			t.Errorf("%s gives %v, want %q", line, err, complaint)
		}
	}
}
