package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/command"
	"github.com/quayside/tidemark/internal/model/topology"
)

// The harness serves as us-1, whose port is 1. Both shards are on it and on us-2.
const us1, us2 topology.NodeID = 0, 1

// troubled is a backend with a view of its own.
type troubled struct {
	backend
	view      topology.RegionView
	elsewhere []topology.NodeID
}

func (b troubled) RegionView() topology.RegionView { return b.view }

func (b troubled) Elsewhere() []topology.NodeID { return b.elsewhere }

// failAsNamed fails a call with the class that its key names, and answers any other.
func failAsNamed(call Call) {
	if key := string(call.Request.Key); key == strings.ToUpper(key) {
		call.Done(command.Response{Error: command.Errorf(command.Class(key), "as asked")})
	} else {
		describe(call)
	}
}

func TestWhatClusterClientsAreToldFollowsHealth(t *testing.T) {
	ledByUS2 := []topology.NodeID{us2, us2}
	id := func(node topology.NodeID) string { return clusterID(fmt.Sprint("us-", node+1)) }
	for name, c := range map[string]struct {
		backend       troubled
		primary       topology.NodeID
		health, state string    // the other node's, and the cluster's
		lines         [2]string // of CLUSTER NODES, after each node's address
	}{
		"healthy": {troubled{view: topology.RegionView{Leaders: ledByUS2}}, us2, "online", "ok",
			[2]string{"myself,master - 0 0 0 connected", "master - 0 0 1 connected 0-8191 8192-16383"}},
		"the leader is lost": {troubled{view: topology.RegionView{Leaders: ledByUS2, Lost: []topology.NodeID{us2}}},
			us1, "fail", "ok",
			[2]string{"myself,master - 0 0 0 connected 0-8191 8192-16383", "master,fail - 0 0 1 disconnected"}},
		"this node is isolated": {troubled{elsewhere: []topology.NodeID{us2}}, us2, "fail", "fail",
			[2]string{"myself,master,fail - 0 0 0 disconnected", "master - 0 0 1 connected 0-8191 8192-16383"}},
	} {
		t.Run(name, func(t *testing.T) {
			primary := fmt.Sprintf("[host %d %s]", c.primary+1, id(c.primary))
			const node = "[id %s endpoint host ip host port %d replication-offset 0 role %s health %s]"
			other := us1 + us2 - c.primary
			nodes := fmt.Sprintf("nodes ["+node+" "+node+"]",
				id(c.primary), c.primary+1, "master", "online", id(other), other+1, "replica", c.health)
			startOn(t, Limits{}, c.backend).dial().script(
				"CLUSTER SLOTS", "[[0 8191 "+primary+"] [8192 16383 "+primary+"]]",
				"CLUSTER SHARDS", "[[slots [0 8191] "+nodes+"] [slots [8192 16383] "+nodes+"]]",
				"CLUSTER NODES", fmt.Sprintf("%s host:1@0 %s\n%s host:2@0 %s\n", id(us1), c.lines[0], id(us2), c.lines[1]),
				"CLUSTER INFO", "cluster_state:"+c.state+"\r\n…",
				"CLUSTER MYID", id(us1),
			)
		})
	}
}

func TestEverySlotHasAPrimaryWhenNoLeaderIsKnown(t *testing.T) {
	for _, leaders := range [][]topology.NodeID{nil, {topology.Nobody, topology.Nobody}} {
		h := startOn(t, Limits{}, troubled{view: topology.RegionView{Leaders: leaders, Lost: []topology.NodeID{us2}}})
		primary := "[host 1 " + clusterID("us-1") + "]"
		h.dial().script("CLUSTER SLOTS", "[[0 8191 "+primary+"] [8192 16383 "+primary+"]]")
	}
}

func TestAnIsolatedNodeRedirectsOnlyWhatWasNotApplied(t *testing.T) {
	h := startOn(t, Limits{}, troubled{backend: failAsNamed, elsewhere: []topology.NodeID{us2}})
	// Each has its own connection, since whatever follows a MOVED gets one too.
	for line, want := range map[string]string{
		"GET k":           "CAUSAL k…",
		"SET NOQUORUM v":  "(error) MOVED 7786 host:2",
		"GET BEHIND":      "(error) MOVED …",
		"GET OVERLOADED":  "(error) MOVED …",
		"MGET NOQUORUM k": "(error) MOVED 7786 host:2",
		"INCR UNKNOWN":    "(error) UNKNOWN as asked",
		"DEL NOQUORUM k":  "(error) UNKNOWN DEL was applied to 1 of 2 keys…",
		"GET WRONGTYPE":   "(error) WRONGTYPE as asked",
	} {
		h.dial().script(line, want)
	}
	h.dial().script(
		"CAUSAL - GET NOQUORUM", "(error) NOQUORUM as asked",
		"READONLY", "OK",
		"CAUSAL - GET NOQUORUM", "(error) MOVED 7786 host:2",
		"RESET", "RESET",
		"CAUSAL - GET NOQUORUM", "(error) NOQUORUM as asked",
	)
	start(t, Limits{}, failAsNamed).dial().script("SET NOQUORUM v", "(error) NOQUORUM as asked")
}

func TestClientsCanFindTheKeysOfARequest(t *testing.T) {
	start(t, Limits{}, describe).dial().script(
		"COMMAND INFO causal", "[[causal -3 [write movablekeys] 0 0 0 [] [] [] []]]",
		"COMMAND GETKEYS HSET k f v", "[k]",
		"COMMAND GETKEYS causal - get k", "[k]",
		"COMMAND GETKEYS STRONG token ONCE id TIMEOUT 5 UNLINK a b", "[a b]",
		"COMMAND GETKEYS CAUSAL - SCAN 0", "(error) ERR The command has no key arguments",
		"COMMAND GETKEYS CAUSAL - TIME", "(error) ERR The command has no key arguments",
		"COMMAND GETKEYS CAUSAL - GET", "(error) ERR Invalid number of arguments…",
		"COMMAND GETKEYS CAUSAL - ONCE id", "(error) ERR Invalid command specified",
		"COMMAND GETKEYS LPUSH k v", "(error) ERR Invalid command specified",
		"COMMAND GETKEYS", "(error) ERR unknown subcommand…",
	)
}
