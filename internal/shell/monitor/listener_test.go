package monitor

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/access"
)

func TestIdleStrangersKeepOutNeitherProbesNorUsers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer Serve(listener, Config{
		Report:  func() admin.Report { return admin.Report{Phase: admin.Running} },
		Console: http.NotFoundHandler(), Gate: Gate{Guard: new(access.Guard)}, Logger: slog.New(slog.DiscardHandler),
	})()
	dial := func() net.Conn {
		socket, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		socket.SetDeadline(time.Now().Add(time.Minute))
		return socket
	}
	get := func(socket net.Conn, path string) {
		t.Helper()
		cookie := strings.Repeat("c", 8<<10)
		io.WriteString(socket, "GET "+path+" HTTP/1.1\r\nHost: localhost\r\nCookie: "+cookie+"\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil || reply.StatusCode != http.StatusOK {
			t.Fatalf("%s: %v, %v", path, reply, err)
		}
		io.Copy(io.Discard, reply.Body)
	}
	user := dial()
	get(user, "/metrics")
	var idle []net.Conn
	for range 400 {
		socket := dial()
		io.WriteString(socket, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		idle = append(idle, socket)
	}
	probe := dial()
	for range 10 {
		get(probe, "/healthz")
	}
	get(user, "/metrics")
	if _, err := io.Copy(io.Discard, idle[0]); err != nil && err.(net.Error).Timeout() {
		t.Error("the oldest stranger was kept")
	}
}
