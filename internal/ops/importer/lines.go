package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/sys/textfile"
)

// mostLineBytes has room for the largest key, even if each of its bytes takes six in JSON.
const mostLineBytes = 6*command.MaxCollectionBytes + 1<<20

var (
	errLongLine = fmt.Errorf("it has over %d MiB, which is more than any key can hold", mostLineBytes>>20)
	errBinary   = errors.New("it is binary, compressed, or UTF-16 with no byte order mark; give lines of JSON in UTF-8")
)

// Lines is a source that has a line of JSON for each key.
type Lines struct {
	name  string
	input *bufio.Reader
	// line is the last one read. It is cut short once it is longer than mostLineBytes.
	line   []byte
	number int64
	// digest is of all the lines so far. A pipe has no name, and a file can change, so only this shows
	// that the input is the one that was interrupted.
	digest *xxhash.Digest
	delay  time.Duration // of every deadline
}

// NewLines returns a source that reads input once, from its start.
func NewLines(name string, input io.Reader) *Lines {
	const bufferBytes = 256 << 10
	text := textfile.NewReader(bufio.NewReaderSize(input, bufferBytes))
	return &Lines{name: name, input: bufio.NewReaderSize(text, bufferBytes), digest: xxhash.New()}
}

// Name implements Source.
func (l *Lines) Name() string { return l.name }

// prepare leaves it to read to compare the lines, which it can go through only once.
// The cluster reads a date by its wall clocks, so if those are ahead of this machine's, it could end a key early.
func (l *Lines) prepare(_ context.Context, target *Target, _ string) (goesOn bool, _ error) {
	if lead := target.reads.clock.lead; lead > mostReadingTime {
		l.delay = lead
		target.report.Log("the cluster's wall clocks are %v ahead of this machine's, so deadlines are put off by as much", lead.Round(time.Second))
	}
	return true, nil
}

func (l *Lines) position() string { return fmt.Sprintf("%d %x", l.number, l.digest.Sum64()) }

// next reads a line, or returns io.EOF.
func (l *Lines) next() error {
	l.line = l.line[:0]
	for {
		piece, err := l.input.ReadSlice('\n')
		_, _ = l.digest.Write(piece) // it never fails
		if len(l.line) <= mostLineBytes {
			l.line = append(l.line, piece...)
		}
		if err == nil || (err == io.EOF && len(l.line) > 0) {
			l.number++
			return nil
		}
		if err != bufio.ErrBufferFull {
			return err
		}
	}
}

func (l *Lines) skipTo(position string) error {
	if position == "" {
		return nil
	}
	var number int64
	_, err := fmt.Sscan(position, &number)
	for err == nil && l.number < number {
		err = l.next()
	}
	if err == io.EOF || (err == nil && l.position() != position) {
		return fmt.Errorf("its first %d lines are not those of the interrupted run, %w", number, errSourceChanged)
	}
	return err
}

func (l *Lines) read(_ context.Context, position string, selection record.Selection, take func(batch) error) error {
	err := l.skipTo(position)
	for err == nil {
		var b batch
		b, err = l.nextBatch(selection)
		if err == io.EOF {
			return take(b)
		}
		if err == nil {
			err = take(b)
		}
	}
	return fmt.Errorf("reading %s: %w", l.name, err)
}

// nextBatch returns the last one together with io.EOF.
func (l *Lines) nextBatch(selection record.Selection) (b batch, err error) {
	size := 0
	for count := 0; count < batchKeys && size < batchBytes; count++ {
		err = l.next()
		if err != nil {
			break
		}
		if l.number <= batchKeys && bytes.IndexByte(l.line, 0) >= 0 { // further on, it is only a damaged line
			return b, errBinary
		}
		size += len(l.line)
		l.parseInto(&b, selection)
	}
	b.position = l.position()
	return b, err
}

func (l *Lines) parseInto(b *batch, selection record.Selection) {
	if len(bytes.TrimSpace(l.line)) == 0 {
		return
	}
	parsed, err := record.ParseLine(l.line)
	if len(l.line) > mostLineBytes {
		err = errLongLine
	}
	keyIsKnown := err == nil || parsed.Key != ""
	switch {
	case keyIsKnown && !selection.Includes(parsed.Key):
	case err == nil:
		if parsed.Deadline != 0 {
			parsed.Deadline += min(l.delay.Milliseconds(), math.MaxInt64-parsed.Deadline)
		}
		b.records = append(b.records, parsed)
	case keyIsKnown:
		b.failures = append(b.failures, record.KeyFailure(parsed.Key, fmt.Errorf("line %d: %w", l.number, err)))
	default:
		b.failures = append(b.failures, record.Failure{What: fmt.Sprint("line ", l.number), Why: err})
	}
}
