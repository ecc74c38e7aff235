package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	timeout  = time.Second             // the TIMEOUT on every request
	slack    = 1500 * time.Millisecond // how much later than that an answer may come
	redial   = 2 * time.Second         // the client waits a second before it dials a dead node again, and a dial may take one
	minEach  = 5                       // answered requests with each outcome; a command on the menu needs its weight
	minLevel = 50                      // answered requests at each level in each region
)

var (
	grace     = 5 * time.Second // for strong requests to recover on the majority side
	tokenForm = regexp.MustCompile(`^[A-Za-z0-9._~-]{1,64}$`)
)

// requests checks what can be told from one request and the faults around it.
func (c *checker) requests() {
	first := map[string]*Op{}
	for _, o := range c.Ops {
		if o.Once == "" || first[o.Once] == nil {
			first[o.Once] = o
		}
		stopped, allowed, fresh := false, o.limit()+slack, first[o.Once]
		for _, f := range c.Faults {
			minority := f.Kind == "cut" && f.Arg == "" && f.On == region(o.Node) || f.Kind == "isolate" && f.On == o.Node
			// Replaying the reply to a write that began outside the cut is not stale.
			if minority && o.Level == strong && o.ok() && o.inside(f) && fresh.Call >= f.From && region(fresh.Node) == region(o.Node) {
				c.fail("minority", o.key(), fmt.Sprintf("answered during %s %s, %.3f..%.3f", f.Kind, f.On, f.From.Seconds(), f.To.Seconds()), o)
			}
			if f.Kind == "barred" && f.On == region(o.Node) && o.ok() && o.inside(f) {
				c.barred(f, o, fresh)
			}
			stopped = stopped || (f.Kind == "pause" || f.Kind == "kill") && f.On == o.Node && o.Ret > f.From && o.Call-slack < f.To
			if f.Kind == "stall" && o.Ret > f.From && o.Call < f.To {
				allowed += f.To - f.From
			}
		}
		if o.ok() && !tokenForm.MatchString(o.NewToken) {
			c.fail("token", o.key(), "not 1 to 64 URL-safe characters: "+o.NewToken, o)
		}
		redirected := o.Bare && o.word() == "MOVED"
		if !o.ok() && !redirected && !slices.Contains(strings.Fields("NOQUORUM BEHIND OVERLOADED UNKNOWN NOCONN BROKEN"), o.word()) {
			c.fail("protocol", o.key(), "a valid request got a wrong kind of answer", o)
		}
		if o.Ret-o.Call > allowed && !stopped {
			c.fail("timeout", o.key(), fmt.Sprint("a running node overran TIMEOUT ", o.limit()), o)
		}
	}
}

// barred judges an answer from a region that could not rightly give one. first is the request's first attempt.
func (c *checker) barred(f *Fault, o, first *Op) {
	wrote := !o.isRead() && !o.isDel() && !o.declined() && first.Call >= f.From
	if f.Arg == "anything" || wrote && (f.Arg == strong) == (o.Level == strong) {
		c.fail("barred", o.key(), fmt.Sprintf("%s had to refuse %s, %.1f..%.1f", f.On, f.Arg, f.From.Seconds(), f.To.Seconds()), o)
		c.found[len(c.found)-1].Promise = f.Promise
	}
}

// owedBy tells whether a request is of the kind that a debt covers. Where causal requests are owed, so are eventual ones.
func (o *Op) owedBy(kind string) bool {
	if kind == "visitors" {
		return o.probe() == "visitor-read"
	}
	if kind == bare || o.Bare {
		return kind == bare && o.Bare
	}
	return o.Home && (o.Level == kind || o.Level == eventual && kind == causal)
}

// served checks that nodes which ran, and did not lag, answered all that was owed: the probes, and the
// other clients that stayed in the region. Stalls excuse one of either, or 5% if that is more,
// and two of one kind of probe to one shard, or half.
func (c *checker) served(f *Fault) {
	var missed []*Op
	owed := 0
	all, bad := map[string]int{}, map[string][]*Op{}
	for _, o := range c.Ops {
		if !o.owedBy(f.Arg) || region(o.Node) != f.On || o.Call < f.From || o.Call+o.limit() > f.To || f.Keys != nil && !slices.Contains(f.Keys, o.key()) || c.excused(o) {
			continue
		}
		groups := []string{"requests"}
		if owed++; o.probe() != "" {
			groups = []string{"probes", o.probe() + " probes of " + o.key()}
		}
		for _, g := range groups {
			if all[g]++; !o.ok() {
				bad[g] = append(bad[g], o)
			}
		}
		if c.unserved(o) {
			missed = append(missed, o)
		}
	}
	report := func(text string, ops ...*Op) {
		c.fail("available", "", fmt.Sprintf("%s in %s, %.1f..%.1f", text, f.On, f.From.Seconds(), f.To.Seconds()), ops...)
		c.found[len(c.found)-1].Promise = f.Promise + " " + map[string]string{strong: "P19", causal: "P10", eventual: "P10", bare: "P10 P79", "visitors": "P29"}[f.Arg]
		c.found[len(c.found)-1].Known = f.Known
	}
	longEnough := 2 * timeout
	if f.Arg == bare {
		longEnough = bareTimeout + timeout
	}
	if all["probes"] == 0 && c.Scenario != "" && f.To-f.From > longEnough && slices.ContainsFunc(c.Ops, func(o *Op) bool { return o.Call > f.To }) {
		c.fail("progress", "", fmt.Sprintf("no probe tested the %s service that %s owed, %.1f..%.1f", f.Arg, f.On, f.From.Seconds(), f.To.Seconds()))
	}
	if len(missed) > 0 {
		report(fmt.Sprintf("%d of %d %s requests failed", len(missed), owed, f.Arg), slices.Compact([]*Op{missed[0], missed[len(missed)-1]})...)
		return
	}
	for _, g := range slices.Sorted(maps.Keys(bad)) {
		n := len(bad[g])
		if strings.Contains(g, " of ") && n >= 3 && n*2 > all[g] || !strings.Contains(g, " of ") && n > 1 && n*20 > all[g] {
			report(fmt.Sprintf("%d of %d %s %s failed while the checker stalled", n, all[g], f.Arg, g), bad[g][0], bad[g][n-1])
			return
		}
	}
}

// unserved leaves out a request during which the checker stood still, since the nodes on its machine then did too.
func (c *checker) unserved(o *Op) bool {
	return !o.ok() && !slices.ContainsFunc(c.Faults, func(f *Fault) bool { return f.Kind == "stall" && o.Ret > f.From && o.Call < f.To })
}

// excused: the request went to a node with a fault of its own that lets it refuse. A full disk lets it refuse only
// what must be written down (P44), as a strong read may have to be.
func (h *History) excused(o *Op) bool {
	return slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		if f.On != o.Node || o.Ret <= f.From {
			return false
		}
		switch f.Kind {
		case "kill", "pause":
			return o.Call < f.To || o.Err == "NOCONN" && o.Call-redial < f.To
		case "full":
			return o.Call < f.To && (!o.isRead() || o.Level == strong)
		}
		return o.Call < f.To && slices.Contains([]string{"isolate", "hang", "lag", "slow", "one-way"}, f.Kind)
	})
}

// availability checks the sessions that stay in one region, during cuts with no other fault.
func (c *checker) availability() {
	for _, f := range c.Faults {
		if f.Kind == "owed" {
			c.served(f)
		}
		if !f.Alone {
			continue
		}
		groups := map[string][]*Op{}
		for _, r := range regions {
			if r != f.On && r != f.Arg && f.To-f.From > grace+2*timeout && c.Scenario != "" {
				groups["strong requests in "+r] = nil // so that having none at all counts too
			}
		}
		for _, o := range c.Ops {
			name := "causal requests of " + o.Sess
			if r := region(o.Node); o.Level == strong && r != f.On && r != f.Arg && o.Call > f.From+grace {
				name = "strong requests in " + r + map[bool]string{true: " at the hot key"}[family(o.key()) == "flash"]
			} else if o.Level != causal {
				continue
			}
			if o.Home && o.inside(f) {
				groups[name] = append(groups[name], o)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			all, waited := groups[name], time.Duration(0)
			bad := slices.DeleteFunc(slices.Clone(all), (*Op).ok)
			for _, o := range bad {
				if o.Level == causal {
					waited += o.Ret - o.Call
				}
			}
			beyondExcuse := len(bad) == len(all) || len(bad) >= 5 && len(bad)*10 > len(all) || waited > max(2500*time.Millisecond, (f.To-f.From)/10)
			if beyondExcuse || slices.ContainsFunc(bad, c.unserved) {
				var ops []*Op
				if len(bad) > 0 {
					for _, id := range bad[0].After {
						ops = append(ops, &c.byID[id].Op)
					}
					ops = slices.Compact(append(ops, bad[0], bad[len(bad)-1]))
				}
				c.fail("available", "", fmt.Sprintf("%d of %d %s answered during cut %s, %.3f..%.3f", len(all)-len(bad), len(all), name,
					strings.TrimSpace(f.On+" "+f.Arg), f.From.Seconds(), f.To.Seconds()), ops...)
				c.found[len(c.found)-1].Promise = map[bool]string{true: "P19", false: "P10"}[name[0] == 's'] +
					map[bool]string{true: " P20"}[f.Arg != ""] + map[bool]string{true: " P16"}[strings.HasSuffix(name, "hot key")]
			}
		}
	}
}

// progress keeps an idle or refusing system from passing.
func (c *checker) progress() {
	if c.Scenario == "" || c.Aborted { // hand-made, or failed already
		return
	}
	need, got, failed, asked, unexcused := map[string]int{}, map[string]int{}, 0, 0, false
	for _, m := range menu {
		for _, l := range m.levels {
			need[levels[l]+" "+m.family+" "+(&Op{Cmd: strings.Fields(m.cmd)}).verb()] = m.weight
		}
	}
	for _, l := range levels {
		for _, r := range regions {
			need[l+" in "+r] = minLevel
		}
	}
	for _, kind := range []string{"SET IFEQ applied", "SET IFEQ declined", "DECRBY applied", "DECRBY declined", "ONCE repeated", "bare read", "bare write",
		"CAUSAL with a merged token", "CAUSAL with a token from another region", "CAUSAL read of another region's write"} {
		need[kind] = minEach
	}
	if strings.HasPrefix(c.Scenario, "flash") {
		need["flash applied"], need["flash declined"], need["EVENTUAL hot INCR"] = 1000, 1, 1000
	}
	for _, o := range c.Ops {
		if o.Sweep > 0 || o.Sess == "last" || o.Sess == "replay" || o.probe() != "" {
			continue
		} else if asked++; !o.ok() {
			failed++
			unexcused = unexcused || c.unserved(o)
			continue
		}
		e, outcome := c.byID[o.ID], map[bool]string{false: " applied", true: " declined"}[o.declined()]
		for kind, is := range map[string]bool{
			o.Level + " " + family(o.key()) + " " + o.verb(): true,
			o.Level + " in " + region(o.Node):                true,
			o.verb() + outcome:                               true,
			family(o.key()) + outcome:                        true,
			"bare read":                                      o.Bare && o.isRead(),
			"bare write":                                     o.Bare && !o.isRead(),
			"ONCE repeated":                                  e.ID != o.ID,
			o.Level + " with a merged token":                 len(o.After) > 1,
			o.Level + " with a token from another region":    len(o.After) > 0 && region(c.byID[o.After[0]].Node) != region(o.Node),
			o.Level + " read of another region's write":      slices.ContainsFunc(e.saw, func(w *event) bool { return region(w.Node) != region(o.Node) }),
		} {
			if is {
				got[kind]++
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(need)) {
		if got[kind] < need[kind] {
			c.fail("progress", "", fmt.Sprintf("only %d answered of the kind %q; %d needed", got[kind], kind, need[kind]))
		}
	}
	if c.Scenario == "calm" && (unexcused || failed*100 > asked) {
		c.fail("progress", "", fmt.Sprintf("%d of %d requests failed with no fault in force", failed, asked))
	}
}
