package server

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/resp"
)

// describeOnly fails the test if the backend is asked about any key but "free".
func describeOnly(t *testing.T) backend {
	return func(call Call) {
		if string(call.Request.Key) != "free" {
			t.Errorf("served %s", call.Request.Key)
		}
		describe(call)
	}
}

// converse is script without pipelining.
func (p *peer) converse(pairs ...string) {
	p.t.Helper()
	for index := 0; index < len(pairs); index += 2 {
		p.script(pairs[index], pairs[index+1])
	}
}

// The cluster here is at a version that has no transactions.
func TestNothingInATransactionIsApplied(t *testing.T) {
	const refused = "(error) ERR transactions need a version…"
	h := start(t, Limits{}, describeOnly(t))
	for ending, reply := range map[string]string{"EXEC": "(error) EXECABORT …", "discard": "OK"} {
		steps := []string{
			"multi", "OK",
			"INCR n", refused,
			"STRONG - ONCE a INCR n", refused,
			"CAUSAL - GET n", refused,
			"MULTI", refused,
			"RESET", refused,
			"CONSISTENCY EVENTUAL", refused,
			"TIDEMARK STATUS", refused,
			"DISCARD now", refused,
			"SET n " + strings.Repeat("v", 5<<20), "(error) ERR command is too large…",
			"DEL n", refused,
			ending, reply,
		}
		after := []string{
			"INCR n", "(error) ERR not run…", // the RESET and the CONSISTENCY were refused
			"RESET", "RESET",
			"INCR free", "CAUSAL free…",
			"EXEC", "(error) ERR EXEC without MULTI",
			"DISCARD", "(error) ERR DISCARD without MULTI",
			"INCR free", "CAUSAL free…",
		}
		pipelining := h.dial()
		pipelining.script(append(steps, "CAUSAL - INCR free", "[CAUSAL free…")...)
		pipelining.script(after...)
		h.dial().converse(append(steps, after...)...)
	}
}

func TestARefusedMULTIStillOpensATransaction(t *testing.T) {
	client := start(t, Limits{}, describeOnly(t)).dial()
	client.script(
		"MULTI now", "(error) ERR wrong number…",
		"INCR n", "(error) ERR transactions…",
		"EXEC", "(error) EXECABORT …",
		"STRONG - TIMEOUT 50 MULTI", "(error) ERR unknown command…",
		"STRONG - INCR n", "(error) ERR transactions…",
		"STRONG - EXEC", "(error) EXECABORT …",
		"STRONG - SET free MULTI", "[STRONG free…",
		"INCR free", "CAUSAL free…",
	)
	g := startGuarded(t, Limits{})
	g.dial().script(
		"MULTI", "(error) NOAUTH…",
		"AUTH shop "+g.passwords["shop"], "(error) NOAUTH…",
		"INCR cart:1", "(error) NOAUTH…",
		"EXEC", "(error) NOAUTH…",
		"AUTH shop "+g.passwords["shop"], "OK",
		"INCR cart:1", "CAUSAL cart:1…",
	)
}

func TestCommandsPipelinedBehindARefusedSettingAreRefused(t *testing.T) {
	const refused = "(error) ERR not run…"
	client := start(t, Limits{}, describeOnly(t)).dial()
	for setting, mend := range map[string]string{"CONSISTENCY STRNOG": "CONSISTENCY CAUSAL", "SESSION nonsense": "SESSION -", "SESSION a b": "SESSION -"} {
		client.script(setting, "(error) …", "GET n", refused, "PING", "PONG", "CAUSAL - GET free", "[CAUSAL free…")
		client.converse("GET n", refused, "SELECT 0", "OK", "GET n", refused, mend, "OK", "GET free", "CAUSAL free…")
		client.converse(setting, "(error) …", "GET n", refused, "RESET", "RESET", "GET free", "CAUSAL free…")
	}
	client.script("SELECT 1", "(error) ERR DB index…", "SET n 1", refused, "CAUSAL - SET n 1", refused)
	client.converse("GET n", refused, "SELECT 0", "OK", "GET free", "CAUSAL free…")

	g := startGuarded(t, Limits{})
	shop := g.dialAs("shop")
	for _, login := range []string{"AUTH default guess", "HELLO 2 AUTH default guess"} {
		shop.script(login, "(error) WRONGPASS…", "GET cart:1", refused, "CAUSAL - DEL cart:1", refused)
		shop.converse("GET cart:1", refused, "AUTH shop "+g.passwords["shop"], "OK", "GET cart:1", "CAUSAL cart:1…")
	}
	shop.script("HELLO 4", "(error) NOPROTO…", "GET cart:1", "CAUSAL cart:1…")
}

func TestASettingCountsAsRefusedWhateverTheReason(t *testing.T) {
	const refused = "(error) ERR not run…"
	g := startGuarded(t, Limits{})
	login := "AUTH shop " + g.passwords["shop"]
	for _, setting := range []string{"CONSISTENCY STRONG", "SESSION -", "SELECT 1", "RESET"} {
		g.dial().script(setting, "(error) NOAUTH…", login, "OK", "GET cart:1", refused)
		g.dialAs("shop").script("MULTI", "OK", setting, "(error) ERR…", "DISCARD", "OK", "GET cart:1", refused)
		g.dialAs("shop").script("CAUSAL - "+setting, "(error) ERR…", "GET cart:1", refused)
	}
	g.dialAs("shop").script("MULTI", "OK", "AUTH default "+g.passwords["default"], "(error) ERR…", "DISCARD", "OK", "DEL cart:1", refused)
	g.dial().script("SESSION "+strings.Repeat("x", 5000), "(error) OVERLOADED…", login, "OK", "GET cart:1", refused)
	g.dial().script("SELECT 0", "(error) NOAUTH…", login, "OK", "GET cart:1", "CAUSAL cart:1…")
}

// ioredis, given another database, only logs the refusal and goes on to use database 0.
func TestAConnectionThatOpensWithAnotherDatabaseGetsNoData(t *testing.T) {
	start(t, Limits{}, describeOnly(t)).dial().converse(
		"SELECT 1", "(error) ERR DB index…",
		"INFO persistence", "# Persistence…",
		"SET n 1", "(error) ERR not run…",
		"CAUSAL - GET n", "(error) ERR not run…",
		"SELECT 0", "OK",
		"GET free", "CAUSAL free…",
	)
}

func TestAClientThatExpectsNoRepliesIsDisconnected(t *testing.T) {
	h := start(t, Limits{}, describeOnly(t))
	h.dial().script("CLIENT REPLY ON", "OK", "CLIENT REPLY OFF", "(error) ERR …", "INCR n", "(closed) EOF")
	h.dial().script("client reply skip", "(error) ERR …", "INCR n", "(closed) EOF")
}

// gatheringSocket keeps what is written, once it is told to, so that several TLS records can go in one write.
type gatheringSocket struct {
	net.Conn
	gathered *bytes.Buffer
}

func (s *gatheringSocket) Write(content []byte) (int, error) {
	if s.gathered != nil {
		return s.gathered.Write(content)
	}
	return s.Conn.Write(content)
}

func TestTheEndOfATLSRecordIsNotTheEndOfAPipeline(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	signed, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		t.Fatal(err)
	}
	settings := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{signed}, PrivateKey: private}}}
	client := start(t, Limits{}, describeOnly(t)).dialWrapped(func(socket net.Conn) net.Conn { return tls.Server(socket, settings) })
	socket := &gatheringSocket{Conn: client.TCPConn}
	secure := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	if err := secure.Handshake(); err != nil {
		t.Fatal(err)
	}
	client.replies, socket.gathered = resp.NewReader(secure), new(bytes.Buffer)
	send := func(records ...string) {
		for _, record := range records {
			secure.Write([]byte(record + "\r\n"))
		}
		socket.gathered.WriteTo(client)
	}
	// The longer pipeline is more than TLS takes from the socket at once.
	for _, count := range []int{1, 300} {
		send(append([]string{"CONSISTENCY STRNOG"}, slices.Repeat([]string{"DECR stock"}, count)...)...)
		client.expect("(error) ERR…")
		client.expect(slices.Repeat([]string{"(error) ERR not run…"}, count)...)
		send("CONSISTENCY CAUSAL", "GET free")
		client.expect("OK", "CAUSAL free…")
	}
}

// The parser's buffer is empty after the second command, which is as long as makes that so.
func TestTheEndOfAFullBufferIsNotTheEndOfAPipeline(t *testing.T) {
	const bufferBytes, setting, write = 16 << 10, "CONSISTENCY STRNOG\r\n", "SET n \r\n"
	client := start(t, Limits{}, describeOnly(t)).dial()
	value := strings.Repeat("v", bufferBytes-len(setting)-len(write))
	client.Write([]byte(setting + "SET n " + value + "\r\nDECR stock\r\n"))
	client.expect("(error) ERR…", "(error) ERR not run…", "(error) ERR not run…")
	client.converse("CONSISTENCY CAUSAL", "OK", "GET free", "CAUSAL free…")
}

// The client has not waited for the setting's reply, but the node cannot tell that from one which has read it and goes on.
func TestAPipelineThatArrivesInPartsRunsNothingBehindARefusedSetting(t *testing.T) {
	client := start(t, Limits{}, describeOnly(t)).dial()
	client.Write([]byte("CONSISTENCY STRNOG\r\n"))
	client.expect("(error) ERR…") // only so that the second part is certain to come late
	client.Write([]byte("DECR stock\r\n"))
	client.expect("(error) ERR not run…")
}
