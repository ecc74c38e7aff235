package transport

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"
)

func TestAFloodFromElsewhereDoesNotEndASlowHandshake(t *testing.T) {
	p := newPair(t)
	peer := p.layout.Nodes[1]
	slow, err := net.Dial("tcp", peer.PeerAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Close()
	began := time.Now()
	elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	var first net.Conn
	for index := range MostStrangers + 1 {
		socket, err := elsewhere.Dial("tcp", peer.PeerAddress)
		if err != nil {
			t.Skip("this machine cannot call from a second loopback address:", err)
		}
		defer socket.Close()
		if index == 0 {
			first = socket
		}
	}
	io.Copy(io.Discard, first) // until it is evicted
	writeGreeting(slow, hello{To: "nobody"})
	var reply welcome
	err = readGreeting(bufio.NewReader(slow), &reply)
	if time.Since(began) >= handshakeTimeout {
		t.Skip("the flood took longer than a handshake may")
	}
	if err != nil {
		t.Errorf("the slow caller got %v", err)
	}
}

func TestFewCallersMaySendLargeGreetingsAtOnce(t *testing.T) {
	p := newPair(t)
	const callers = 4 * maxLargeGreetings
	opening := binary.BigEndian.AppendUint32(append([]byte(magic), Format), maxGreetingBytes)
	evicted := make(chan bool, callers)
	for range callers {
		socket, err := net.Dial("tcp", p.layout.Nodes[1].PeerAddress)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		began := time.Now()
		socket.Write(opening)
		go func() {
			io.Copy(io.Discard, socket)
			evicted <- time.Since(began) < handshakeTimeout*9/10
		}()
	}
	for range callers / 2 {
		if !<-evicted {
			t.Fatal("the callers were kept until their handshakes timed out")
		}
	}
}
