package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

type budget struct{ held, peak, limit int }

func (b *budget) Reserve(bytes int) bool {
	if b.held+bytes > b.limit {
		return false
	}
	b.held += bytes
	b.peak = max(b.peak, b.held)
	return true
}

func (b *budget) Release(bytes int) { b.held -= bytes }

const testBytes, testWords = 64 << 10, 100

// transcript lists all that a parser makes of its source.
func transcript(source io.Reader, b *budget) (events []string) {
	parser := NewParser(source, testBytes, testWords, b)
	for {
		words, err := parser.Next()
		switch {
		case err == nil:
			events = append(events, fmt.Sprintf("%q", words))
		case err == ErrTooLarge || err == ErrNoMemory:
			events = append(events, err.Error())
		case errors.Is(err, ErrProtocol):
			return append(events, err.Error())
		default:
			return events
		}
	}
}

func encode(words ...string) string { return string(AppendCommand(nil, words...)) }

var parserCases = []struct{ name, input, want string }{
	{"pipelined", encode("GET", "k") + encode("SET", "a\r\nb", ""), `["GET" "k"]; ["SET" "a\r\nb" ""]`},
	{"inline", "PING\r\n\r\n  SET\tk  v\n", `["PING"]; ["SET" "k" "v"]`},
	{"quoted", `SET "a b\x21\n" 'c\d' ""` + "\n", `["SET" "a b!\n" "c\\d" ""]`},
	{"quoted bytes that are not UTF-8", "SET \"caf\xe9\" 'cr\xe8me'\n", `["SET" "caf\xe9" "cr\xe8me"]`},
	{"escapes that only Go has", `SET "\101\u00e9\v\xZ1\"" 'it\'s'` + "\n", `["SET" "101u00e9vxZ1\"" "it's"]`},
	{"a quote inside a word", `SET a"b c" d'e\f' g\h""` + "\n", `["SET" "ab c" "de\\f" "g\\h"]`},
	{"an open quote inside a word", "SET k it's\n", `Protocol error: unbalanced quotes in request`},
	{"text after a quote inside a word", `SET k {"a":1}` + "\n", `Protocol error: unbalanced quotes in request`},
	{"a backslash that ends the line", "GET \"k\\\n", `Protocol error: unbalanced quotes in request`},
	{"empty arrays", "*0\r\n*-1\r\nPING\n", `["PING"]`},
	{"unfinished", "*2\r\n$3\r\nGET\r\n$1\r\nk\r", ``},
	{"too many bytes", encode("SET", strings.Repeat("x", testBytes), "QUIT\r\n") + "PING\n", `command too large; ["PING"]`},
	{"too many words", encode(make([]string, testWords+1)...) + "PING\n", `command too large; ["PING"]`},
	{"refused before it arrives", "*1\r\n$100000000\r\n", `command too large`},
	{"absurd bulk", "*1\r\n$99999999999999999999999\r\n", `Protocol error: invalid bulk length`},
	{"negative bulk", "*1\r\n$-1\r\n", `Protocol error: invalid bulk length`},
	{"absurd array", "*2147483647\r\n", `Protocol error: invalid multibulk length`},
	{"not a bulk", "*1\r\n:1\r\n", `Protocol error: expected '$', got ':'`},
	{"bulk too long", "*1\r\n$1\r\nab\r\n", `Protocol error: a bulk string is longer than it says`},
	{"open quote", "GET \"k\n", `Protocol error: unbalanced quotes in request`},
	{"text after a quote", "GET 'k'x\n", `Protocol error: unbalanced quotes in request`},
	{"endless line", strings.Repeat("x", parserBufferBytes+1), `Protocol error: too big inline request`},
}

func TestParser(t *testing.T) {
	for _, c := range parserCases {
		if got := strings.Join(transcript(strings.NewReader(c.input), &budget{limit: 1 << 20}), "; "); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestParserTakesMemoryOnlyForBytesThatCame(t *testing.T) {
	b := &budget{limit: 1 << 20}
	transcript(strings.NewReader("*1\r\n$60000\r\nfew"), b)
	if b.peak != 0 {
		t.Errorf("an announcement alone reserved %d bytes", b.peak)
	}
}

func TestParserSkipsWhatItHasNoMemoryFor(t *testing.T) {
	input := encode("SET", strings.Repeat("x", 60000), "QUIT") + "PING\n"
	got := transcript(strings.NewReader(input), &budget{limit: 10000})
	if want := []string{ErrNoMemory.Error(), `["PING"]`}; !slices.Equal(got, want) {
		t.Errorf("got %.80q, want %q", got, want)
	}
}

// FuzzParser checks that how the input is cut up makes no difference, and that all memory comes back.
func FuzzParser(f *testing.F) {
	for _, c := range parserCases {
		if len(c.input) < 1<<10 {
			f.Add([]byte(c.input))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		b := &budget{limit: 20 << 10}
		whole := transcript(bytes.NewReader(input), b)
		dripped := transcript(iotest.OneByteReader(bytes.NewReader(input)), b)
		if !slices.Equal(whole, dripped) || b.held != 0 {
			t.Errorf("whole: %q\nbyte by byte: %q\nstill held: %d", whole, dripped, b.held)
		}
	})
}

func FuzzCommandRoundTrip(f *testing.F) {
	f.Add("SET", "*1\r\n", uint16(5000))
	f.Fuzz(func(t *testing.T, name, key string, size uint16) {
		words := []string{name, strings.Repeat("v", int(size/2)), key}
		if len(name)+len(key) > testBytes/2 {
			t.Skip()
		}
		got := transcript(strings.NewReader(encode(words...)), &budget{limit: 1 << 20})
		if want := fmt.Sprintf("%q", words); len(got) != 1 || got[0] != want {
			t.Errorf("got %q, want %s", got, want)
		}
	})
}

func sampleReply() []byte {
	reply := AppendNull(AppendNil(AppendArray(nil, 6)))
	reply = AppendError(AppendSimple(reply, "OK"), "ERR", "one\r\n+line")
	reply = AppendInteger(AppendBulkString(AppendMap(reply, 1), "key"), -7)
	return AppendArray(reply, 0)
}

func TestReaderReadsWhatIsAppended(t *testing.T) {
	large := bytes.Repeat([]byte("ab\r\n"), 100000)
	reader := NewReader(bytes.NewReader(AppendBulk(sampleReply(), large)))
	const want = "[(nil) (nil) OK (error) ERR one  +line {key -7} []]"
	if value, err := reader.Read(); err != nil || value.String() != want {
		t.Errorf("got %v, %v; want %s", value, err, want)
	}
	if value, err := reader.Read(); err != nil || !bytes.Equal(value.Bytes, large) {
		t.Errorf("a large bulk string came back as %d bytes, %v", len(value.Bytes), err)
	}
}

func TestReaderRefusesNonsense(t *testing.T) {
	for _, input := range []string{"?1\r\n", ":x\r\n", "+OK\n", "$-2\r\n", "$1\r\nab\r\n", strings.Repeat("*1\r\n", 100)} {
		if _, err := NewReader(strings.NewReader(input)).Read(); !errors.Is(err, ErrProtocol) {
			t.Errorf("%.20q: got %v", input, err)
		}
	}
}

// FuzzReader checks that no reply is taken as whole before its last byte.
func FuzzReader(f *testing.F) {
	f.Add(sampleReply())
	f.Add([]byte("*2000000000\r\n$2000000000\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		source := bytes.NewReader(input)
		reader := NewReader(source)
		if _, err := reader.Read(); err != nil {
			return
		}
		used := len(input) - source.Len() - reader.Buffered()
		if value, err := NewReader(bytes.NewReader(input[:used-1])).Read(); err == nil {
			t.Errorf("read %v from a truncated reply", value)
		}
	})
}

func TestQuotedWordsDoNotEachCopyTheLine(t *testing.T) {
	const words = 5000
	line := strings.Repeat(`"" `, words) + "\r\n"
	parser := NewParser(strings.NewReader(line), testBytes, words, &budget{limit: 1 << 20})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	parsed, err := parser.Next()
	runtime.ReadMemStats(&after)
	if err != nil || len(parsed) != words {
		t.Fatalf("got %d words and %v", len(parsed), err)
	}
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 2<<20 {
		t.Errorf("a line of %d bytes allocated %d", len(line), allocated)
	}
}

func BenchmarkQuotedWords(b *testing.B) {
	line := strings.Repeat(`"" `, 5000) + "\r\n"
	for b.Loop() {
		NewParser(strings.NewReader(line), testBytes, 5000, &budget{limit: 1 << 20}).Next()
	}
}
