package history

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// Bounds on a reply, beyond which it is taken to be garbage.
const (
	maxReplyLength = 1 << 21
	maxReplyDepth  = 8
)

// Reply is a RESP2 value. The verifier reads the protocol for itself, so that
// it shares no mistake with the server.
type Reply struct {
	Kind  byte // '+', '-', ':', '$' or '*'
	Nil   bool
	Text  string
	Items []Reply
}

// ParseReply decodes the Reply field of an Outcome.
func ParseReply(encoded string) (Reply, error) {
	return ReadReply(bufio.NewReaderSize(strings.NewReader(encoded), 64))
}

// ReadReply reads one value.
func ReadReply(reader *bufio.Reader) (Reply, error) { return readReply(reader, maxReplyDepth) }

func readReply(reader *bufio.Reader, depthLeft int) (Reply, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return Reply{}, err
	}
	line, ended := strings.CutSuffix(line, "\r\n")
	if !ended || line == "" || !strings.Contains("+-:$*", line[:1]) || depthLeft == 0 {
		return Reply{}, fmt.Errorf("%q is not RESP2", line)
	}
	reply := Reply{Kind: line[0]}
	if reply.Kind != '$' && reply.Kind != '*' {
		reply.Text = line[1:]
		return reply, nil
	}
	length, err := strconv.Atoi(line[1:])
	switch {
	case err != nil || length < -1 || length > maxReplyLength:
		return Reply{}, fmt.Errorf("%q is not a RESP2 length", line)
	case length == -1:
		reply.Nil = true
	case reply.Kind == '$':
		text := make([]byte, length+len("\r\n"))
		_, err = io.ReadFull(reader, text)
		reply.Text = string(text[:length])
	default:
		reply.Items = make([]Reply, length)
		for index := 0; index < length && err == nil; index++ {
			reply.Items[index], err = readReply(reader, depthLeft-1)
		}
	}
	return reply, err
}

// Encode returns the value in RESP2.
func (r Reply) Encode() string { return string(r.appendTo(nil)) }

func (r Reply) appendTo(encoded []byte) []byte {
	switch {
	case r.Nil:
		return fmt.Appendf(encoded, "%c-1\r\n", r.Kind)
	case r.Kind == '$':
		return fmt.Appendf(encoded, "$%d\r\n%s\r\n", len(r.Text), r.Text)
	case r.Kind == '*':
		encoded = fmt.Appendf(encoded, "*%d\r\n", len(r.Items))
		for _, item := range r.Items {
			encoded = item.appendTo(encoded)
		}
		return encoded
	}
	return fmt.Appendf(encoded, "%c%s\r\n", r.Kind, r.Text)
}

// String gives the value as a person would write it.
func (r Reply) String() string {
	switch {
	case r.Nil:
		return "nil"
	case r.Kind == '*':
		return fmt.Sprint(r.Items)
	}
	return r.Text
}

// Field returns the value of one, in a reply to HGETALL. It is empty if there is none.
func (r Reply) Field(name string) string {
	for index := 0; index+1 < len(r.Items); index += 2 {
		if r.Items[index].Text == name {
			return r.Items[index+1].Text
		}
	}
	return ""
}

// Bulk returns a bulk string.
func Bulk(text string) Reply { return Reply{Kind: '$', Text: text} }

// Array returns an array of bulk strings.
func Array(texts ...string) Reply {
	array := Reply{Kind: '*', Items: make([]Reply, len(texts))}
	for index, text := range texts {
		array.Items[index] = Bulk(text)
	}
	return array
}
