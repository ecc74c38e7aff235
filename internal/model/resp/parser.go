package resp

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"strconv"
	"strings"
)

// After either of these errors the command is skipped and the Parser is still good.
var (
	ErrTooLarge = errors.New("command too large")
	ErrNoMemory = errors.New("no memory for the command")
)

// Budget rations the memory that a Parser takes for an unusually large command.
type Budget interface {
	Reserve(bytes int) bool
	Release(bytes int)
}

const (
	parserBufferBytes = 16 << 10 // also the longest inline command
	// A Parser keeps this much between commands, and asks its Budget for the rest.
	keptBytes = 4 << 10
	keptWords = 64
	wordBytes = 64 // what a word costs beyond its text, allowing for slices that double
	// Past these a length is taken for garbage rather than for something to skip.
	plausibleWords = 1 << 20
	plausibleBytes = 512 << 20
)

// Parser reads commands: arrays of bulk strings, or lines typed by hand.
//
// It reads from its source only when the bytes in hand do not complete a
// command. A source can therefore take a Read as the end of a pipelined batch.
type Parser struct {
	source             *bufio.Reader
	budget             Budget
	maxBytes, maxWords int

	text     []byte // the current command's words, end to end
	ends     []int
	words    [][]byte
	reserved int

	// What is unread of the current command. A refusal is reported at once,
	// and the rest of the command is skipped on the next call.
	unreadBytes, unreadWords int
	refusedName              []byte
}

// NewParser returns a Parser for commands of at most maxWords words and maxBytes in all.
func NewParser(source io.Reader, maxBytes, maxWords int, budget Budget) *Parser {
	return &Parser{source: bufio.NewReaderSize(source, parserBufferBytes), budget: budget, maxBytes: maxBytes, maxWords: maxWords}
}

// Next returns a command of at least one word, valid until the next call.
func (p *Parser) Next() ([][]byte, error) {
	p.reset()
	if err := p.SkipRefused(); err != nil {
		return nil, err
	}
	if _, err := p.source.Peek(1); err != nil {
		return nil, err
	}
	if p.nextInHand() {
		return p.words, nil
	}
	for len(p.ends) == 0 {
		if err := p.readCommand(); err != nil {
			const longestName = 32
			if p.refusedName = p.refusedName[:0]; len(p.ends) > 0 && p.ends[0] <= longestName {
				p.refusedName = append(p.refusedName, p.text[:p.ends[0]]...)
			}
			p.reset()
			return nil, err
		}
	}
	start := 0
	for _, end := range p.ends {
		p.words = append(p.words, p.text[start:end:end])
		start = end
	}
	return p.words, nil
}

// RefusedName returns the first word of the command that Next has just refused. It is empty if that was not read, or is long.
func (p *Parser) RefusedName() []byte { return p.refusedName }

// Drained reports whether all that has been read from the source is parsed.
func (p *Parser) Drained() bool { return p.source.Buffered() == 0 }

func (p *Parser) reset() {
	if p.reserved > 0 {
		p.budget.Release(p.reserved)
		p.text, p.ends, p.words, p.reserved = nil, nil, nil, 0
	}
	p.text, p.ends, p.words = p.text[:0], p.ends[:0], p.words[:0]
}

// SkipRefused reads the rest of a refused command, as Next would before anything else.
func (p *Parser) SkipRefused() error {
	for p.unreadBytes > 0 || p.unreadWords > 0 {
		if p.unreadBytes == 0 {
			if err := p.openWord(); err != nil {
				return err
			}
		}
		if _, err := p.source.Discard(p.unreadBytes); err != nil {
			return err
		}
		p.unreadBytes = 0
	}
	return nil
}

func (p *Parser) readCommand() error {
	line, err := p.readLine()
	if err != nil {
		return err
	}
	if line[0] != '*' {
		return p.splitInline(string(line))
	}
	if string(line) == "*-1\r\n" {
		return nil
	}
	count, ok := parseLength(line, plausibleWords)
	if !ok {
		return protocolError("invalid multibulk length")
	}
	if p.unreadWords = count; count > p.maxWords {
		return cmp.Or(p.readWord(), ErrTooLarge) // for RefusedName
	}
	for p.unreadWords > 0 {
		if err := p.readWord(); err != nil {
			return err
		}
	}
	return nil
}

// openWord reads a bulk string's header.
func (p *Parser) openWord() error {
	line, err := p.readLine()
	if err != nil {
		return err
	}
	if line[0] != '$' {
		return protocolError("expected '$', got %q", line[0])
	}
	size, ok := parseLength(line, plausibleBytes)
	if !ok {
		return protocolError("invalid bulk length")
	}
	p.unreadWords--
	p.unreadBytes = size + len("\r\n")
	return nil
}

func (p *Parser) readWord() error {
	if err := p.openWord(); err != nil {
		return err
	}
	end := len(p.text) + p.unreadBytes - len("\r\n")
	if end > p.maxBytes {
		return ErrTooLarge
	}
	for p.unreadBytes > 0 {
		if len(p.text) == cap(p.text) && !p.grow() {
			return ErrNoMemory
		}
		have := len(p.text)
		got, err := p.source.Read(p.text[have:min(cap(p.text), have+p.unreadBytes)])
		p.text, p.unreadBytes = p.text[:have+got], p.unreadBytes-got
		if err != nil && p.unreadBytes > 0 {
			return err
		}
	}
	if string(p.text[end:]) != "\r\n" {
		return protocolError("a bulk string is longer than it says")
	}
	p.text = p.text[:end]
	return p.closeWord()
}

// grow doubles the room for text. It is called only when that is full, so
// memory follows the bytes that came and not the length that was announced.
func (p *Parser) grow() bool {
	size := max(keptBytes, min(2*cap(p.text), p.maxBytes+len("\r\n")))
	if size > keptBytes && !p.reserve(size-cap(p.text)) {
		return false
	}
	p.text = append(make([]byte, 0, size), p.text...)
	return true
}

func (p *Parser) closeWord() error {
	if len(p.ends) >= keptWords && !p.reserve(wordBytes) {
		return ErrNoMemory
	}
	p.ends = append(p.ends, len(p.text))
	return nil
}

func (p *Parser) reserve(size int) bool {
	if !p.budget.Reserve(size) {
		return false
	}
	p.reserved += size
	return true
}

func (p *Parser) readLine() ([]byte, error) {
	line, err := p.source.ReadSlice('\n')
	if err == bufio.ErrBufferFull {
		return nil, protocolError("too big inline request")
	}
	return line, err
}

// parseLength reads the number in a line such as "$12\r\n".
func parseLength(line []byte, limit int) (length int, ok bool) {
	if len(line) < 4 || line[len(line)-2] != '\r' {
		return 0, false
	}
	for _, digit := range line[1 : len(line)-2] {
		if length = 10*length + int(digit-'0'); digit-'0' > 9 || length > limit {
			return 0, false
		}
	}
	return length, true
}

const blanks = " \t\r\n"

// splitInline reads words separated by blanks.
func (p *Parser) splitInline(line string) error {
	for {
		line = strings.TrimLeft(line, blanks)
		if len(line) == 0 {
			return nil
		}
		word, rest, ok := cutInlineWord(line)
		if !ok || strings.IndexAny(rest, blanks) != 0 {
			return protocolError("unbalanced quotes in request")
		}
		if len(p.text)+len(word) > p.maxBytes || len(p.ends) == p.maxWords {
			return ErrTooLarge
		}
		for len(p.text)+len(word) > cap(p.text) {
			if !p.grow() {
				return ErrNoMemory
			}
		}
		p.text, line = append(p.text, word...), rest
		if err := p.closeWord(); err != nil {
			return err
		}
	}
}

// cutInlineWord takes one word off a line that ends in a newline. Escapes are as in Redis, and every other byte stands for itself.
// As there, a quote may open anywhere in a word, and the word ends where it closes.
func cutInlineWord(line string) (word, rest string, ok bool) {
	bare := strings.IndexAny(line, blanks+`"'`)
	quote := line[bare]
	if quote != '"' && quote != '\'' {
		return line[:bare], line[bare:], true
	}
	text := []byte(line[:bare])
	for rest = line[bare+1:]; len(rest) > 1; {
		next, size := rest[0], 1
		switch {
		case next == quote:
			return string(text), rest[1:], true
		case next == '\\' && (quote == '"' || rest[1] == quote):
			next, size = unescape(rest)
		}
		text, rest = append(text, next), rest[size:]
	}
	return "", "", false
}

// unescape returns the byte that a backslash and what follows it stand for, and their length.
func unescape(escape string) (value byte, size int) {
	if len(escape) >= 4 && escape[1] == 'x' {
		if number, err := strconv.ParseUint(escape[2:4], 16, 8); err == nil {
			return byte(number), 4
		}
	}
	if index := strings.IndexByte("nrtba", escape[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return escape[1], 2
}
