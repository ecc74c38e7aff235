package main

import (
	"bufio"
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
)

// session is the token of the latest write at one of Tidemark's nodes, which is the hardest for a read to cover.
// Valkey's connections have none.
type session = atomic.Pointer[string]

func newSession() *session {
	s := new(session)
	s.Store(new("-"))
	return s
}

func appendRequest(dst []byte, r request, s *session) []byte {
	words := make([]string, 0, 5)
	if s != nil {
		words = append(words, "CAUSAL", *s.Load())
	}
	if r.write {
		return resp.AppendCommand(dst, append(words, "SET", r.key, r.value)...)
	}
	return resp.AppendCommand(dst, append(words, "GET", r.key)...)
}

var errRefused = errors.New("the reply is an error")

// readReply returns a read's value. It copies nothing that is as expected, which leaves the processors to the servers.
func readReply(in *bufio.Reader, r request, s *session) (value string, err error) {
	text, err := readString(in)
	if err != nil {
		return "", err
	}
	value = r.value
	if !r.write && string(text) != value {
		value = string(text)
	}
	if s == nil {
		return value, nil
	}
	token, err := readString(in)
	if err == nil && r.write {
		s.Store(new(string(token)))
	}
	return value, err
}

// readString returns the next string, inside an array or not. It lasts until the next read.
func readString(in *bufio.Reader) ([]byte, error) {
	const lineEnd = len("\r\n")
	line, err := in.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	text := line[1 : len(line)-lineEnd]
	switch line[0] {
	case '-':
		return nil, errRefused
	case '*':
		return readString(in)
	case '+':
		return text, nil
	}
	size, err := strconv.Atoi(string(text))
	if err != nil || size < 0 {
		return nil, err
	}
	text, err = in.Peek(size + lineEnd)
	if err != nil {
		return nil, err
	}
	_, err = in.Discard(len(text))
	return text[:size], err
}

// pipeline is one connection, which is flushed every millisecond.
type pipeline struct {
	socket  net.Conn
	session *session
	sent    chan []request

	mutex   sync.Mutex
	unsent  []byte
	waiting []request
}

func dialPipeline(ctx context.Context, address string, s *session) (*pipeline, error) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &pipeline{socket: socket, session: s, sent: make(chan []request, mostInFlight+senders)}
	go p.write(ctx)
	go p.read()
	return p, nil
}

func (p *pipeline) send(r request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unsent = appendRequest(p.unsent, r, p.session)
	p.waiting = append(p.waiting, r)
}

// write goes on a little after the context has ended, so that the last requests end too.
func (p *pipeline) write(ctx context.Context) {
	defer close(p.sent)
	var batch []byte
	ticks := time.Tick(time.Millisecond)
	for ticksLeft := 100; ticksLeft > 0; <-ticks {
		p.mutex.Lock()
		batch, p.unsent = p.unsent, batch[:0]
		requests := p.waiting
		p.waiting = make([]request, 0, len(requests)*5/4)
		p.mutex.Unlock()
		if len(requests) > 0 {
			p.sent <- requests
			p.socket.Write(batch) // the reader meets any failure
		}
		if ctx.Err() != nil {
			ticksLeft--
		}
	}
}

func (p *pipeline) read() {
	defer p.socket.Close()
	in := bufio.NewReaderSize(p.socket, 256<<10)
	for requests := range p.sent {
		p.socket.SetReadDeadline(time.Now().Add(requestTimeout))
		for _, r := range requests {
			value, err := readReply(in, r, p.session)
			if err == nil {
				r.answer(value)
				continue
			}
			r.fail()
			if err != errRefused {
				p.socket.Close()
				in.Reset(p.socket)
			}
		}
	}
}

// pipelines has two connections for each server, so that no read waits behind a write.
type pipelines struct{ reads, writes []*pipeline }

func (p *pipelines) add(ctx context.Context, readAt, writeAt string, s *session) error {
	reads, readsErr := dialPipeline(ctx, readAt, s)
	writes, writesErr := dialPipeline(ctx, writeAt, s)
	p.reads = append(p.reads, reads)
	p.writes = append(p.writes, writes)
	return errors.Join(readsErr, writesErr)
}

func (p *pipelines) send(r request) {
	if r.write {
		p.writes[r.number%len(p.writes)].send(r)
	} else {
		p.reads[r.number%len(p.reads)].send(r)
	}
}
