package interop

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/quayside/tidemark/client"
)

// Three regions add to a thread at every level, so that many entries arrive behind later ones.
func (c cluster) testFollowingMissesNothing(t *testing.T) {
	const each = 20
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, node := range []string{"us-1", "eu-1", "ap-1"} {
		region := c.client(t, node)
		for _, level := range []client.Level{client.Strong, client.Causal, client.Eventual} {
			writers.Go(func() {
				session := region.Session()
				for number := range each {
					fields := map[string]string{"from": node + string(level), "number": fmt.Sprint(number)}
					_, err := session.XAdd(t.Context(), level, "go:inbox", fields)
					gives(t, "added")("added", err)
				}
			})
		}
	}
	s, had, total := c.client(t, "eu-2").Session(), map[string]int{}, 0
	for batch, err := range s.Follow(t.Context(), client.Causal, "go:inbox", "") {
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range batch.Entries {
			gives(t, entry.Fields["number"])(had[entry.Fields["from"]], nil)
			had[entry.Fields["from"]]++
			total++
		}
		if total >= 9*each {
			gives(t, "1")(s.XDel(t.Context(), client.Causal, "go:inbox", batch.Entries[0].ID))
			break
		}
	}
	gives(t, "169")(s.XTrimMaxLen(t.Context(), client.Causal, "go:inbox", 10))
	gives(t, "10")(s.XTrimMinID(t.Context(), client.Strong, "go:inbox", "99999999999999"))
}

func (c cluster) testStockClientsFollow(t *testing.T) {
	for name, open := range stockClients {
		send, key := open(t, c.addresses["us-2"], 3), "inbox:"+name
		cursor, entries, _ := strings.Cut(send("XFOLLOW " + key + " 0 BLOCK 1")[1:], " ")
		id := plain(t, c.addresses["ap-1"])("XADD " + key + " * text hello")
		_, later, _ := strings.Cut(send("XFOLLOW "+key+" "+cursor+" COUNT 5 BLOCK 50000"), " ")
		gives(t, "[]] [["+id+" [text hello]]]]")(entries, later, nil)
		for _, bad := range []string{"0 BLOCK 0", "0 BLOCK 60001", "0 COUNT 0", "0 COUNT", "0 WAIT 1", "$", id, cursor} {
			expect(t, send, "XFOLLOW other "+bad, "(error) ERR …")
		}
	}
}

// A # stands for one of the latest ids.
var trimGrammar = grammar{
	"<line>": {
		"XADD @ * f v", "XADD @ * f v", "XADD @ * f v", "XDEL @ <id>", "XDEL @ # <id> <id>",
		"XTRIM @ MAXLEN <equal> <length> <more>", "XTRIM @ minid <equal> <id> <more>", "XTRIM @ OLDEST 1",
		"XADD @ MAXLEN <equal> <length> * f v", "XADD @ minid <equal> <id> * f v", "XADD @ MINID 99999999999999 * f v",
	},
	"<id>":     {"#", "#", "#", "#", "#", "#", "0", "5-1", "-", "+", "(1", "1-x"},
	"<equal>":  {"", "="},
	"<length>": {"0", "2", "5", "8", "1000", "-1", "x"},
	"<more>":   {"", "", "", "", "", "LIMIT 1", "LIMIT -1", "now"},
}

// The real server's entries are given the ids of ours.
func (c cluster) testTrimmingMatchesARealServer(t *testing.T) {
	reference := startReference(t)
	for seed, level := range []string{"causal", "strong"} {
		random, key, ours := rand.New(rand.NewPCG(uint64(seed), 0)), "trimmed:"+level, plain(t, c.addresses["eu-2"])
		expect(t, ours, "AUTH default+"+level+" any", "OK")
		var ids []string
		for drawn := "XADD @ * f v"; len(ids) < 60; drawn = trimGrammar.draw(random, "<line>") {
			line := strings.ReplaceAll(drawn, "@", key)
			for strings.Contains(line, "#") {
				line = strings.Replace(line, "#", ids[max(len(ids)-1-random.IntN(10), 0)], 1)
			}
			got := ours(line)
			if strings.HasPrefix(line, "XADD") && entryID.MatchString(got) {
				ids = append(ids, got)
				line = strings.Replace(line, "*", got, 1)
			}
			if want := reference(line); got != want {
				t.Errorf("%s gave %s, and the real server %s", line, got, want)
			}
			expect(t, ours, "XRANGE "+key+" - +", reference("XRANGE "+key+" - +"))
		}
	}
}
