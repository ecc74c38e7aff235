package interop

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quayside/tidemark/internal/model/resp"
)

// A lossyLink leads to a node, and breaks the connection that was to carry the reply to the first INCR, or other victim.
// The routes that pass through it name its own address, and not that of the seed from which a client got them.
type lossyLink struct {
	node, seed, address string
	victim              func(words []string) bool

	mutex  sync.Mutex
	logins []string // of each INCR that the node got
}

func startLossyLink(t *testing.T, node string) *lossyLink {
	return startLinkThatLoses(t, node, func(words []string) bool { return strings.HasPrefix(strings.ToUpper(words[0]), "INCR") })
}

func startLinkThatLoses(t *testing.T, node string, victim func(words []string) bool) *lossyLink {
	var listeners [2]net.Listener
	for index := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		listeners[index] = listener
	}
	l := &lossyLink{node: node, victim: victim, seed: listeners[0].Addr().String(), address: listeners[1].Addr().String()}
	for _, listener := range listeners {
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go l.relay(near)
			}
		}()
	}
	return l
}

func (l *lossyLink) relay(near net.Conn) {
	defer near.Close()
	far, err := net.Dial("tcp", l.node)
	if err != nil {
		return
	}
	defer far.Close()
	portOf := func(address string) []byte { return []byte(address[strings.LastIndex(address, ":"):] + "\r\n") }
	var reply bytes.Buffer
	commands, replies := resp.NewReader(near), resp.NewReader(io.TeeReader(far, &reply))
	for login := "none"; ; reply.Reset() {
		command, err := commands.Read()
		if err != nil {
			return
		}
		var words []string
		for _, word := range command.Elements {
			words = append(words, string(word.Bytes))
		}
		if at := slices.IndexFunc(words, func(word string) bool { return strings.EqualFold(word, "AUTH") }); at >= 0 {
			login = words[at+1]
		}
		far.Write(resp.AppendCommand(nil, words...))
		if _, err := replies.Read(); err != nil || (l.victim(words) && l.note(login) == 1) {
			return
		}
		near.Write(bytes.ReplaceAll(reply.Bytes(), portOf(l.node), portOf(l.address)))
	}
}

func (l *lossyLink) note(login string) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.logins = append(l.logins, login)
	return len(l.logins)
}

func (l *lossyLink) loginsOfIncrements() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.logins)
}
