package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/harness/dev/testport"
)

// startPatient returns the address of an endpoint at which only an eviction ends a handshake.
func startPatient(t *testing.T) string {
	_, address := startOn(t, testport.Listeners(t, 1)[0], Config{Name: "b", CallerTimeout: time.Hour})
	return address
}

func isEvicted(socket net.Conn) bool {
	socket.SetReadDeadline(time.Now().Add(patience))
	_, err := io.Copy(io.Discard, socket)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestAFloodFromElsewhereDoesNotEndASlowHandshake(t *testing.T) {
	address := startPatient(t)
	slow, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Close()
	elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	var first net.Conn
	for index := range MostStrangers + 1 {
		socket, err := elsewhere.Dial("tcp", address)
		if err != nil {
			t.Skip("this machine cannot call from a second loopback address:", err)
		}
		defer socket.Close()
		if index == 0 {
			first = socket
		}
	}
	if !isEvicted(first) {
		t.Fatal("the flood's first caller was kept")
	}
	writeGreeting(slow, hello{To: "nobody"})
	var reply welcome
	err = readGreeting(bufio.NewReader(slow), &reply)
	if err != nil {
		t.Errorf("the slow caller got %v", err)
	}
}

func TestFewCallersMaySendLargeGreetingsAtOnce(t *testing.T) {
	address := startPatient(t)
	const callers = 4 * maxLargeGreetings
	opening := binary.BigEndian.AppendUint32(append([]byte(magic), Format), maxGreetingBytes)
	evicted := make(chan bool, callers)
	for range callers {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		socket.Write(opening)
		go func() { evicted <- isEvicted(socket) }()
	}
	for range callers / 2 {
		if !<-evicted {
			t.Fatal("the callers were kept")
		}
	}
}
