package main

import (
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"
)

func init() {
	watch(map[string]scenario{"logins": {play: (*run).logins, dur: 30 * second}})
}

// logins tries what keeps a stock library's pool and reconnects from weakening what it asked for.
func (r *run) logins() {
	r.round("settings", r.settings)
	r.round("conditions through a pool", r.pooledConditions)
	r.round("a library reconnects in a cut", r.reconnectInCut)
}

func (r *run) settings() {
	conns := map[string]*redis.Conn{}
	for _, reg := range regions {
		// A client of its own, or the sessions would be lent these connections afterwards.
		client := redis.NewClient(&redis.Options{Addr: r.nodes()[reg+"-1"].Addr, Protocol: 2, MaxRetries: -1})
		defer client.Close()
		conns[reg] = client.Conn()
	}
	token := "-"
	say := func(promise string, lines ...string) { r.converse(promise, conns, &token, lines...) }

	say("P80",
		"us CONSISTENCY ; AUTH default+STRONG any ; CONSISTENCY -> CAUSAL ; OK ; STRONG",
		"us CONSISTENCY EVENTUAL ; CONSISTENCY ; CONSISTENCY STRONG ; CONSISTENCY -> OK ; EVENTUAL ; OK ; STRONG",
		"us CONSISTENCY CAUSAL ; HELLO 2 AUTH default+strong any ; CONSISTENCY -> OK ; ; STRONG",
		"us AUTH default+eventual any ; CONSISTENCY CAUSAL ; GET k ; CONSISTENCY EVENTUAL -> OK ; ERR ; ERR ; OK",
		"us RESET ; CONSISTENCY ; CONSISTENCY STRONG ; RESET -> RESET ; CAUSAL ; ERR ; RESET")
	// Each refusal is read before the next line is sent, and outlasts the mending of another kind.
	say("P81",
		"us SET k a ; CONSISTENCY STRONG -> OK ; ERR",
		"us SET k b ; SESSION - ; SELECT 0 ; AUTH default+strong any ; SET k b -> ERR ; OK ; OK ; OK ; ERR",
		"us CONSISTENCY CAUSAL ; GET k ; SESSION REPLACE !! -> OK ; a ; BADTOKEN",
		"us SET k b ; CONSISTENCY CAUSAL ; SESSION REPLACE ; SET k b -> ERR ; OK ; ERR ; ERR",
		"us SESSION REPLACE - ; GET k ; RESET ; AUTH default+strnog any -> OK ; a ; RESET ; ERR",
		"us SET k b ; CAUSAL - SET k b ; CONSISTENCY CAUSAL ; SET k b -> ERR ; ERR ; OK ; ERR",
		"us RESET ; HELLO 2 AUTH ann+strong any ; SET k b -> RESET ; ERR ; ERR",
		"us RESET ; HELLO 4 AUTH default+strong any ; SET k b -> RESET ; NOPROTO ; ERR",
		"us RESET ; STRONG - CONSISTENCY STRONG ; SET k b -> RESET ; ERR ; ERR",
		"us RESET ; GET k -> RESET ; a")

	r.fault("cut", "ap")
	say("P82",
		"ap SET k c -> OK",
		"ap SESSION ->",
		"us SESSION REPLACE $t ; GET k ; SESSION - ; GET k -> OK ; BEHIND ; OK ; BEHIND",
		"us SESSION REPLACE - ; GET k -> OK ; a")
	r.fault("heal")
	r.sleep(timeout) // until ap has been heard again, the read would be refused at once (P170) and not wait this long
	say("P82", "us SESSION REPLACE $t ; GET k -> OK ; c")
}

// pooledConditions sends a conditional write, which runs as strong, right after a causal one at another node.
func (r *run) pooledConditions() {
	for i := range 60 {
		nodes := shuffled(r, r.in(regions[i%3]))
		key := fmt.Sprint("pooled", i)
		if r.clients[nodes[0]].Do(r.ctx, causal, "-", "SET", key, "first").Err() != nil {
			continue
		}
		r.count("conditions after another connection's write", 1)
		if r.clients[nodes[1]].Do(r.ctx, "SET", key, "second", "NX").Err() == nil {
			r.note("bare", "SET %s NX at %s overwrote what %s had acknowledged", key, nodes[1], nodes[0])
		}
	}
}

// reconnectInCut restarts the node of a client that logged in as strong. Its next connection must be strong too.
func (r *run) reconnectInCut() {
	reg := one(r.rng, regions)
	name := one(r.rng, r.in(reg))
	for _, protocol := range []int{2, 3} {
		client := redis.NewClient(&redis.Options{
			Addr: r.nodes()[name].Addr, Protocol: protocol, Username: "default+strong", Password: "any",
		})
		defer client.Close()
		r.must(client.Set(r.ctx, "stock", "1", 0).Err())
		r.fault("cut", reg)
		r.bounce(name)
		r.regain(remedy, causal)
		err := client.Get(r.ctx, "stock").Err()
		if !strings.HasPrefix(errorText(err), "NOQUORUM") {
			r.note("wire P7 P80", "a strong login's GET at %s, after a reconnect in a cut, got the error %v", name, err)
		}
		r.fault("heal")
		r.mend()
	}
}
