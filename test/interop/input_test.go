package interop

import (
	"io"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/model/command"
)

func (c cluster) testBadInput(t *testing.T) {
	other := startCluster(t, dev.Options{NodesPerRegion: 1, RoundTrips: nearby})
	_, foreign := cutToken(t, plain(t, other.addresses["us-1"])("CAUSAL - SET key value"))
	other.Stop()

	address := c.addresses["us-1"]
	send := plain(t, address)
	expect(t, send, "SET guarded 5", "OK")
	own := send("SESSION")
	forged := []byte(own)
	if forged[8] == 'z' {
		forged[8] = 'y'
	} else {
		forged[8] = 'z'
	}
	key, value := strings.Repeat("k", command.MaxKeyBytes), strings.Repeat("v", command.MaxValueBytes)

	for _, s := range []step{
		{"CAUSAL " + foreign + " SET guarded 6", "(error) BADTOKEN …"},
		{"EVENTUAL " + string(forged) + " SET guarded 6", "(error) BADTOKEN …"},
		{"STRONG " + strings.Repeat("-,", 16) + "- SET guarded 6", "(error) BADTOKEN …"},
		{"SESSION " + foreign, "(error) BADTOKEN …"},
		{"SET guarded 6", "(error) ERR not run…"},
		{"SESSION " + own, "OK"},
		{"CAUSAL - SET guarded 6 XX", "(error) LEVEL …"},
		{"SET guarded 6 EX 0", "(error) ERR invalid expire time in 'set' command"},
		{"EXPIRE guarded 0 NX XX", "(error) ERR NX and XX…"},
		{"CAUSAL - EXPIRE guarded 0 NX", "(error) LEVEL …"},
		{"APPEND guarded 6", "(error) ERR unknown command…"},
		{"FLUSHALL", "(error) ERR unknown command…"},
		{"DEL guarded k" + key, "(error) ERR key is too large…"},
		{"HSET guarded field 6", wrongType},
		{"INCRBY guarded 9223372036854775807", "(error) ERR increment or decrement would overflow"},
		{"STRONG - INCRBY guarded 9223372036854775808", "(error) ERR value is not an integer…"},
		{"SET k" + key + " 6", "(error) ERR key is too large…"},
		{"SET guarded v" + value, "(error) ERR value is too large…"},
		{"SET guarded " + strings.Repeat(value, 9), "(error) ERR command is too large…"},
	} {
		expect(t, send, s.line, s.want)
	}

	const set = "*3\r\n$3\r\nSET\r\n$7\r\nguarded\r\n"
	for _, broken := range []string{set + "$1\r\n66\r\n", set + "$-1\r\n", set + ":6\r\n", set + "$99999999999\r\n6\r\n", "*x\r\nDEL guarded\r\n", "SET guarded \"6\r\n"} {
		socket, replies := dial(t, address)
		io.WriteString(socket, broken)
		if reply, err := replies.Read(); !matches(reply.String(), "(error) ERR Protocol error…") {
			t.Errorf("%q: got %v, %v", broken, reply, err)
		}
		if reply, err := replies.Read(); err != io.EOF {
			t.Errorf("%q: the connection went on with %v, %v", broken, reply, err)
		}
	}
	cutShort, _ := dial(t, address)
	io.WriteString(cutShort, set+"$1\r\n6")
	cutShort.Close()

	// The very largest key and value do work.
	expect(t, send, "SET "+key+" "+value, "OK")
	expect(t, plain(t, c.addresses["ap-1"]), "STRONG "+send("SESSION")+" TIMEOUT 20000 GET "+key, "["+value+" …")
	expect(t, send, "AUTH default+strong any", "OK")
	expect(t, send, "GET guarded", "5")
}
