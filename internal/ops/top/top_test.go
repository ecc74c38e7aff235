package top

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/model/sampler"
	"github.com/quayside/tidemark/internal/ops/admin"
)

// node gives one caller a reply, and then waits for it to hang up.
func node(t *testing.T, name string, reply []byte) admin.Member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		caller, err := listener.Accept()
		if err == nil {
			caller.Write(reply)
			io.Copy(io.Discard, caller)
			caller.Close()
		}
	}()
	return admin.Member{Name: name, Address: listener.Addr().String()}
}

func TestOldAndHungNodesAreNamedAndLeftOut(t *testing.T) {
	report, _ := json.Marshal(sampler.Report{
		Seconds: 10, ShardCount: 1, Shards: map[int]float64{0: 1000},
		Keys: []sampler.KeyTally{tally("\x1b[2J\t\xff", 890, 890)},
		Slow: []sampler.Slow{{Level: "causal", Command: "GET", Key: new(sampler.Key("\x1b]0;x\a")), Milliseconds: 9}},
	})
	text := Merge(Survey(t.Context(), []admin.Member{
		node(t, "hung", nil),
		node(t, "old", []byte("-ERR TIDEMARK supports STATUS, NODES, MAP\r\n")),
		node(t, "well", resp.AppendBulk(nil, report)),
	})).String()
	for _, want := range []string{
		"100 requests/s at 1 of 3 nodes", "hung is left out", "old is left out: its release is too old",
		`89.0%  89     0      "\x1b[2J\t\xff"`, `causal GET "\x1b]0;x\a"`,
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %s in:\n%s", want, text)
		}
	}
}

func tally(key sampler.Key, requests float64, samples int) sampler.KeyTally {
	return sampler.KeyTally{Key: key, Tally: sampler.Tally{Requests: requests, Samples: samples}}
}

func TestNodesAddUpAndChanceIsNotHeat(t *testing.T) {
	view := Merge([]Answer{
		{Report: sampler.Report{Seconds: 10, ShardCount: 2, Shards: map[int]float64{0: 1000, 1: 4000},
			Keys: []sampler.KeyTally{tally("hot", 200, 2), tally("chance", 300, 3)}}},
		{Report: sampler.Report{Seconds: 2, ShardCount: 2, Shards: map[int]float64{1: 1000},
			Keys: []sampler.KeyTally{tally("hot", 160, 2)}}},
	})
	if len(view.Keys) != 1 || view.Keys[0].Key != "hot" || view.Keys[0].Rate != 100 || view.Keys[0].Share != 0.1 {
		t.Errorf("the keys are %+v", view.Keys)
	}
	if got := fmt.Sprint(view.Shards); got != "[{1 900 0.9} {0 100 0.1}]" {
		t.Errorf("the shards are %s", got)
	}
}

func TestStrongRequestsLeaveRoomForOthers(t *testing.T) {
	slow := []sampler.Slow{{Level: "causal", Milliseconds: 8}}
	for index := range 20 {
		slow = append(slow, sampler.Slow{Level: "strong", Milliseconds: float64(100 + index)})
	}
	got := Merge([]Answer{{Report: sampler.Report{Slow: slow}}}).Cut(3).Slow
	if len(got) != 3 || got[0].Milliseconds != 119 || got[1].Milliseconds != 118 || got[2].Level != "causal" {
		t.Errorf("got %+v", got)
	}
}
