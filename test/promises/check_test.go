package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// parse reads a hand-made history. Steps are joined by ";" and take half a second each, a second apart.
//
//	SESSION[+GIVER][@REGION] S|C|E[/ONCE]|B COMMAND = REPLY or !ERROR    "&" first: overlaps the step before
//	cut REGION [OTHER], alone REGION (a cut that owes availability), isolate NODE, heal, wait (6 s)
//	wipe REGION [WITH], barred REGION WHAT (until "heal"), stall (of the checker, for 3 s)
//
// B is a bare command. A session starts in us. The session "end" is a sweep. "slow" takes 3 s, and "long" gets a long token.
func parse(text string) *History {
	h, last, now := &History{}, map[string]*Op{}, time.Duration(0)
	for step := range strings.SplitSeq(text, ";") {
		step, overlap := strings.CutPrefix(strings.TrimSpace(step), "&")
		if now += time.Millisecond; !overlap {
			now += second
		}
		request, reply, _ := strings.Cut(step, "=")
		f := append(strings.Fields(request), "", "")
		switch f[0] {
		case "cut", "alone", "isolate", "barred":
			h.Faults = append(h.Faults, &Fault{Kind: strings.Replace(f[0], "alone", "cut", 1), On: f[1], Arg: f[2], From: now, To: forever, Alone: f[0] == "alone"})
		case "heal":
			h.Faults[len(h.Faults)-1].To = now
		case "wipe":
			h.Faults = append(h.Faults, &Fault{Kind: "wipe", On: f[1], Arg: f[2], To: now})
		case "stall":
			h.Faults = append(h.Faults, &Fault{Kind: "stall", From: now, To: now + 3*second})
		case "wait":
			now += 6 * second
		default:
			who, reg, _ := strings.Cut(f[0], "@")
			o := &Op{ID: len(h.Ops) + 1, Sess: before(who, "+"), Node: before(strings.TrimPrefix(reg+"-us", "-"), "-") + "-1", Level: levels[rune(f[1][0])],
				Once: f[1][1:], Cmd: f[2 : len(f)-2], Call: now, Ret: now + second/2, NewToken: "t", Home: !strings.HasPrefix(who, "roam")}
			if f[1] == "B" {
				o.Level = causal
				o.Bare = true
			}
			for s := range strings.SplitSeq(who, "+") {
				if last[s] != nil && s != "end" {
					o.After = append(o.After, last[s].ID)
				}
			}
			if _, o.Err, _ = strings.Cut(reply, "!"); o.ok() {
				o.Reply, last[o.Sess] = strings.Fields(reply), o
			}
			switch h.Ops = append(h.Ops, o); o.Sess {
			case "end":
				o.Sweep = 1
			case "slow":
				o.Ret += 3 * second
			case "long":
				o.NewToken = strings.Repeat("t", 65)
			}
		}
	}
	return h
}

// Each history has one {legal|violating} choice, so the two differ in nothing else.
var cases = []struct{ check, name, history string }{
	{"linearizable", "stale read", "a S SET hold:1 x = OK; a S SET hold:1 y = OK; b@eu S GET hold:1 = {y|x}"},
	{"linearizable", "overlap allows the old value", "a S SET hold:1 x = OK; a S SET hold:1 y = OK; {&|}b S GET hold:1 = x"},
	{"linearizable", "two winners", "a S SET hold:1 x = OK; a S SET hold:1 y IFEQ x = OK; &b S SET hold:1 z IFEQ x = {|OK}"},
	{"linearizable", "NX, XX, DELIFEQ", "a S SET hold:1 x NX = OK; a S DELIFEQ hold:1 x = 1; a S SET hold:1 y XX = {|OK}"},
	{"linearizable", "UNKNOWN applies late, but once", "a S SET hold:1 x = !UNKNOWN; b S SET hold:1 y = OK; b S GET hold:1 = x; b S SET hold:1 z = OK; c S GET hold:1 = {z|x}"},
	{"linearizable", "a broken delete may apply", "a S SET hold:1 x = OK; a S DEL hold:1 = !{BROKEN|NOCONN}; b S SET hold:1 y NX = OK"},
	{"linearizable", "a chain of doubtful swaps", "a S SET hold:1 x = !UNKNOWN; a S SET hold:1 y IFEQ {x|w} = !UNKNOWN; b S GET hold:1 = y"},
	{"linearizable", "oversold", "a S INCRBY stock:1 3 = 3; a S DECRBY stock:1 2 MIN 0 = 1; &b S DECRBY stock:1 2 MIN 0 = {|1}"},
	{"linearizable", "stock withheld", "a S INCRBY stock:1 1 = 1; b S DECRBY stock:1 1 MIN 0 = !{UNKNOWN|NOQUORUM}; a S DECRBY stock:1 1 MIN 0 ="},
	{"linearizable", "a restock in the token", "a C INCRBY restock:1 2 = 2; {b|b+a} S DECRBY restock:1 1 MIN 0 ="},
	{"linearizable", "a restock counts once", "a E INCRBY restock:1 2 = 2; b S DECRBY restock:1 2 MIN 0 = 0; b S GET restock:1 = {0|2}"},
	{"linearizable", "an unseen write fails one swap", "a S SET mixed:1 x = OK; b C SET mixed:1 w = OK; a S SET mixed:1 y IFEQ x =; a S SET mixed:1 z = OK; a S SET mixed:1 q IFEQ z = {OK|}"},
	{"linearizable", "a failed swap saw nothing", "a S SET mixed:1 x = OK; b C SET mixed:1 w = OK; a S SET mixed:1 y IFEQ w = {|OK}; a S GET mixed:1 = x"},
	{"linearizable", "a weak write is not put off past its token", "b C SET mixed:1 w = OK; c S SET mixed:1 x = OK; {a|b} S GET mixed:1 = x; d S GET mixed:1 = w"},
	{"linearizable", "strong thread", "a {C|S} XADD thread:1 * m x = 1; b S XRANGE thread:1 - + ="},
	{"linearizable", "forked strong counts", "a S INCRBY views:1 1 = 1; &b S INCRBY views:1 4 = {5|4}"},
	{"linearizable", "flash count goes back", "a S INCRBY flash:1 9 = 9; a S DECRBY flash:1 1 MIN 0 = !UNKNOWN; a S DECRBY flash:1 1 MIN 0 = 7; {&|}b S DECRBY flash:1 1 MIN 0 = 8"},
	{"oversold", "twice", "a S INCRBY flash:1 2 = 2; a S DECRBY flash:1 1 MIN 0 = 1; &b S DECRBY flash:1 1 MIN 0 = {0|1}"},
	{"oversold", "below the floor", "a S INCRBY flash:1 1 = 1; a S DECRBY flash:1 1 MIN 0 = 0; b S DECRBY flash:1 1 MIN 0 = {|-1}"},
	{"minority", "cut", "cut us; a@{eu|us} S GET hold:1 =; heal; a S GET hold:1 ="},
	{"minority", "partial cut", "cut us {eu|}; a S GET hold:1 ="},
	{"minority", "isolated", "isolate us-1; a S SET hold:1 x = {!UNKNOWN|OK}"},
	{"minority", "a replayed reply", "a S/1 SET hold:1 x = OK; cut us; a S/{1|2} SET hold:1 x = OK"},
	{"refused", "shows up", "a C SET value:1 x = !{UNKNOWN|BEHIND}; b E GET value:1 = x"},
	{"refused", "a refused retry", "a C/1 XADD thread:1 * m x = !{BROKEN|OVERLOADED}; a C/1 XADD thread:1 * m x = !NOQUORUM; b E XRANGE thread:1 - + = 1 m x"},
	{"causal", "read your writes", "a C SET value:1 x = OK; {b|a}@eu C GET value:1 ="},
	{"causal", "eventual reads owe nothing", "a E HSET cart:1 f f = 1; a {E|C} HGETALL cart:1 ="},
	{"causal", "strong reads owe the token", "a C XADD thread:1 * m x = 1; {b|a} S XRANGE thread:1 - + ="},
	{"causal", "monotonic reads", "a C SET value:1 x = OK; a C SET value:1 y = OK; b E GET value:1 = y; b C GET value:1 = {y|x}"},
	{"causal", "a concurrent write may win, but not flap", "a C SET value:1 x = OK; b C SET value:1 y = OK; b C GET value:1 = x; b C GET value:1 = {x|y}"},
	{"causal", "one order for all", "a C SET value:1 x = OK; b C SET value:1 y = OK; b C GET value:1 = x; a C GET value:1 = {x|y}"},
	{"causal", "writes follow reads", "a C SET value:1 x = OK; b C GET value:1 = {|x}; b C SET value:1 y = OK; c C GET value:1 = y; c C GET value:1 = x"},
	{"causal", "across keys and hands", "a C INCRBY views:1 4 = 4; b C GET views:1 = 4; b S SET hold:1 x = OK; c E GET hold:1 = x; d+c@ap C GET views:1 = {4|}"},
	{"causal", "a write in doubt is not owed", "a C SET value:1 x = {!UNKNOWN|OK}; a C GET value:1 ="},
	{"causal", "an eventual write passes nothing on", "a C SET value:1 x = OK; a {E|C} SET value:2 y = OK; b C GET value:2 = y; b C GET value:1 ="},
	{"causal", "a reply without its question", "a C XADD thread:1 * m q = 1; {b|a} C XADD thread:1 * m r = 2; c C XRANGE thread:1 - + = 2 m r"},
	{"causal", "a deleted value returns", "a C SET value:1 x = OK; a C DEL value:1 = 1; b C GET value:1 = x; b C GET value:1 =; b C GET value:1 = {|x}"},
	{"causal", "a deleted field returns", "a C HSET cart:1 f f = 1; {b|b+a} C HDEL cart:1 f = 1; b C HGETALL cart:1 = f f"},
	{"bare", "another's write", "a C SET value:1 x = OK; b {C|B} GET value:1 ="},
	{"bare", "of its own region", "a@{eu|us} E XADD thread:1 * m x = 1; b B XRANGE thread:1 - + ="},
	{"bare", "that had been answered", "a C SET value:1 x = OK; {&|}b B GET value:1 ="},
	{"bare", "or shown", "a@eu C HSET cart:1 f f = 1; b E HGETALL cart:1 = {|f f}; c B HGETALL cart:1 ="},
	{"bare", "a strong write repeated here", "a@eu S/1 INCRBY views:1 4 = 4; a@{eu|us} S/1 INCRBY views:1 4 = 4; b B GET views:1 ="},
	{"bare", "a write in doubt is not owed", "a C SET value:1 x = {!UNKNOWN|OK}; b B GET value:1 ="},
	{"bare", "a write follows it too", "a C SET value:1 x = OK; b {C|B} SET value:1 y = OK; b C GET value:1 = x"},
	{"bare", "a delete takes it", "a C HSET cart:1 f f = 1; b {C|B} DEL cart:1 = 1; b C HGETALL cart:1 = f f"},
	{"bare", "after a wipe", "a@{us|eu} C SET value:1 x = OK; b E GET value:1 = x; wipe us; c B GET value:1 ="},
	{"protocol", "only a bare command is redirected", "a {B|C} GET value:1 = !MOVED 1 127.0.0.1:1"},
	{"order", "two orders", "a C XADD thread:1 * m x = 1; b C XADD thread:1 * m y = 2; c E XRANGE thread:1 - + = 2 m y 1 m x; d E XRANGE thread:1 - + = {2 m y|1 m x 2 m y}"},
	{"order", "reply first", "a C XADD thread:1 * m q = 2; {b|b+a} C XADD thread:1 * m r = 1; c E XRANGE thread:1 - + = 1 m r 2 m q"},
	{"phantom", "never written", "a E SET value:1 x = OK; b E GET value:1 = {x|y}"},
	{"phantom", "from the future", "b E GET value:1 = x; {&|}a E SET value:1 x = OK"},
	{"phantom", "through a cut", "cut us; a@{ap|us} E SET value:1 x = OK; b@eu E GET value:1 = x"},
	{"phantom", "too many views", "a E INCR hot:1 = 1; a E INCR hot:1 = !UNKNOWN; b E GET hot:1 = {2|3}"},
	{"lost", "thread", "a C XADD thread:1 * m x = {!UNKNOWN|1}; end E XRANGE thread:1 - + ="},
	{"lost", "counter", "a E INCRBY views:1 1 = 1; b E INCRBY views:1 4 = 4; end E GET views:1 = {5|4}"},
	{"lost", "hot counter", "a E INCR hot:1 = 1; b E INCR hot:1 = 1; end E GET hot:1 = {2|1}"},
	{"lost", "stock", "a S INCRBY restock:1 3 = 3; b C INCRBY restock:1 2 = 5; end E GET restock:1 = {5|3}"},
	{"lost", "only a concurrent write may be hidden", "a C SET value:1 x = OK; {b|a} C SET value:1 y = OK; end E GET value:1 = x"},
	{"lost", "DEL takes only what it saw", "cut us; a@{eu|us} C HSET cart:1 f f = 1; b@eu C DEL cart:1 = 1; heal; end E HGETALL cart:1 ="},
	{"lost", "a wipe spares strong writes", "a {C|S} XADD thread:1 * m x = 1; wipe us; end E XRANGE thread:1 - + ="},
	{"lost", "a wipe spares spread writes", "a C HSET cart:1 f f = 1; b@{us|eu} E HGETALL cart:1 = f f; wipe us; end E HGETALL cart:1 ="},
	{"lost", "two wipes spare what the third region showed", "a C HSET cart:1 f f = 1; b@{eu|ap} E HGETALL cart:1 = f f; wipe us eu; end@ap E HGETALL cart:1 ="},
	{"lost", "a wipe spares what a strong read showed", "a C HSET cart:1 f f = 1; b {C|S} HGETALL cart:1 = f f; wipe us; end E HGETALL cart:1 ="},
	{"causal", "a doomed write is owed until its wipe", "a C HSET cart:1 f f = 1; {wipe us; a C HGETALL cart:1 =|a C HGETALL cart:1 =; wipe us}"},
	{"causal", "a destroyed write stays gone", "a C HSET cart:1 f f = 1; wipe us; a C HGETALL cart:1 =; b E HGETALL cart:1 = {|f f}"},
	{"causal", "a strong write's token outlives two regions", "a {C|S} SET mixed:1 x = OK; wipe us eu; a@ap C GET mixed:1 ="},
	{"causal", "a hot count goes back", "b E INCR hot:1 = 1; a C INCR hot:1 = 2; a C GET hot:2 =; a {E|C} GET hot:1 = 1"},
	{"causal", "a hot count may fall at a wipe", "a C INCR hot:1 = 1; {wipe us|wait}; a C GET hot:1 ="},
	{"torn", "an eventual reply without its question", "a C XADD thread:1 * m q = 1; {b|a} C XADD thread:1 * m r = 2; c E XRANGE thread:1 - + = 2 m r"},
	{"barred", "an unproven region reads", "barred us anything; a@{eu|us} E GET value:1 =; heal; a E GET value:1 ="},
	{"barred", "a write on one disk", "barred us writes; a C GET value:1 =; a C SET value:1 x = {!UNKNOWN|OK}"},
	{"barred", "a strong write in one region", "barred us STRONG; a {C|S} SET mixed:1 x = OK"},
	{"barred", "a repeat writes nothing", "a C/1 SET value:1 x = OK; barred us writes; a C/{1 SET value:1 x|2 SET value:1 y} = OK"},
	{"once", "again after a wipe", "a C/1 INCRBY views:1 4 = 4; b@eu E GET views:1 = 4; wipe us; a C/1 INCRBY views:1 4 = {4|8}"},
	{"protocol", "a good token rejected after a wipe", "wipe us; a C GET value:1 = !{NOQUORUM|BADTOKEN}"},
	{"timeout", "only the checker's own stall is allowed for", "{stall|wait}; slow C GET value:1 ="},
	{"once", "applied twice", "a C/1 INCRBY views:1 4 = !UNKNOWN; a C/1 INCRBY views:1 4 = 4; b E GET views:1 = {4|8}"},
	{"once", "another reply", "a S/1 SET hold:1 x NX = OK; a@eu S/1 SET hold:1 x NX = {OK|}"},
	{"converge", "copies differ", "a E SET value:1 x = OK; b E SET value:1 y = OK; end E GET value:1 = x; end@eu E GET value:1 = {x|y}"},
	{"token", "too long", "{a|long} C GET value:1 ="},
	{"timeout", "overrun", "{a|slow} C GET value:1 ="},
	{"protocol", "a good token rejected", "a C GET value:1 = !{BEHIND|BADTOKEN}"},
	{"available", "causal after strong", "a S SET hold:1 x = OK; alone us; a C GET value:1 = {|!BEHIND}; heal"},
	{"available", "a roamer may wait", "alone us; {roam|a} C GET value:1 = !BEHIND; heal"},
	{"available", "strong on the majority side", "alone us; a@eu S GET hold:1 = !NOQUORUM; wait; a@{us|eu} S GET hold:1 = !NOQUORUM; heal"},
}

func TestChecks(t *testing.T) {
	for _, tc := range cases {
		t.Run(tc.check+"/"+tc.name, func(t *testing.T) {
			head, rest, _ := strings.Cut(tc.history, "{")
			choice, tail, _ := strings.Cut(rest, "}")
			legal, violating, _ := strings.Cut(choice, "|")
			if found := Check(parse(head + legal + tail)); len(found) > 0 {
				t.Errorf("false alarm: %v", found)
			}
			path := filepath.Join(t.TempDir(), "history")
			parse(head + violating + tail).save(path)
			h, err := load(path)
			if found := Check(h); err != nil || !slices.ContainsFunc(found, func(v Violation) bool { return v.Check == tc.check && len(v.Ops) > 0 }) {
				t.Errorf("missed: %v %v", found, err)
			}
		})
	}
}

func TestCounterexamplesAreSmall(t *testing.T) {
	for history, want := range map[string]int{
		"a S SET hold:1 p = OK; a S GET hold:1 = p; a S SET hold:1 x = OK; b S GET hold:1 = x; a S SET hold:1 y = OK; b S GET hold:1 = x; a S SET hold:1 z = OK": 3,
		"a C SET value:1 x = OK; a C GET value:3 =; a C SET value:2 y = OK; b C GET value:2 = y; b C GET value:3 =; b C GET value:1 =":                           4,
	} {
		if found := Check(parse(history)); len(found) == 0 || len(found[0].Ops) != want {
			t.Errorf("want %d requests, got %v", want, found)
		}
	}
}

func TestOwedServiceIsDemandedOfRunningNodes(t *testing.T) {
	h := parse("probe/x C GET hot:1 = !NOQUORUM; probe/x C GET hot:1 = !NOQUORUM")
	if h.Faults = []*Fault{{Kind: "owed", On: "us", Arg: causal, To: forever}}; len(Check(h)) != 1 {
		t.Error("refusals passed")
	}
	if h.Faults = append(h.Faults, &Fault{Kind: "kill", On: "us-1", To: forever}); len(Check(h)) != 0 {
		t.Error("a dead node was held to it")
	}
}

func TestIdleSystemFails(t *testing.T) { // the passing side of this check takes a real run
	h := parse("a S GET hold:1 = !OVERLOADED")
	if h.Scenario = "calm"; !slices.ContainsFunc(Check(h), func(v Violation) bool { return v.Check == "progress" }) {
		t.Error("a refusing system passed")
	}
}

func TestOneMissDoesNotHideAmongMany(t *testing.T) {
	sound := strings.Repeat("probe/x C GET hot:1 =; ", 100)
	for steps, want := range map[string]int{
		sound + "probe/x C GET hot:2 = !NOQUORUM":                                  1,
		sound + strings.Repeat("probe/x C GET hot:2 = !NOQUORUM; ", 3) + "wait":    1,
		sound + strings.Repeat("home C GET value:1 = !NOQUORUM; ", 3) + "wait":     1,
		sound + strings.Repeat("home E GET value:1 = !NOQUORUM; ", 3) + "wait":     1,
		sound + strings.Repeat("roam C GET value:1 = !BEHIND; ", 3) + "wait":       0,
		sound + strings.Repeat("probe/x@eu C GET hot:2 = !NOQUORUM; ", 3) + "wait": 0,
	} {
		h := parse(steps)
		h.Faults = debts([]string{"us " + causal, "P40"})
		h.Faults[0].To = forever
		if found := Check(h); len(found) != want || want > 0 && !slices.Equal(broken(found...), []string{"P10", "P40"}) {
			t.Errorf("%s: %v", steps[len(sound):], found)
		}
	}
}

func TestOneMissInACutFailsTheRun(t *testing.T) {
	if found := Check(parse("alone us; " + strings.Repeat("a C GET value:1 =; ", 50) + "a C GET value:1 = !BEHIND; heal")); len(found) == 0 {
		t.Error("the refusal passed")
	}
}

func TestAStallExcusesOnlyAFewMisses(t *testing.T) {
	for misses, want := range map[int]bool{1: false, 10: true} {
		steps := strings.Repeat("a C GET value:1 =; ", 50) + strings.Repeat("stall; a C GET value:1 = !BEHIND; ", misses)
		owed := parse(steps + "wait")
		debt := debts([]string{"us " + causal, "P40"})[0]
		debt.To = forever
		owed.Faults = append(owed.Faults, debt)
		cut := parse(steps + "wait")
		cut.Faults = append(cut.Faults, &Fault{Kind: "cut", On: "us", To: forever, Alone: true})
		for name, h := range map[string]*History{"while service is owed": owed, "in a cut": cut} {
			if found := Check(h); len(found) > 0 != want {
				t.Errorf("%d misses %s gave %v", misses, name, found)
			}
		}
	}
}

func TestAFaultExcusesOnlyWhatItMayRefuse(t *testing.T) {
	for _, tc := range []struct {
		kind    string
		until   time.Duration // the request comes at 8 s
		request string
		excused bool
	}{
		{"kill", 7 * second, "C GET value:1 = !NOCONN", true},
		{"kill", 5 * second, "C GET value:1 = !NOCONN", false},
		{"kill", 7 * second, "C GET value:1 = !NOQUORUM", false},
		{"skew", forever, "C GET value:1 = !NOCONN", false},
		{"full", forever, "C SET value:1 x = !OVERLOADED", true},
		{"full", forever, "C GET value:1 = !OVERLOADED", false},
	} {
		h := parse("wait; a " + tc.request)
		if h.Faults = []*Fault{{Kind: tc.kind, On: "us-1", To: tc.until}}; h.excused(h.Ops[0]) != tc.excused {
			t.Errorf("%+v was judged otherwise", tc)
		}
	}
}

func TestOneMissFailsACalmRun(t *testing.T) {
	h := parse(strings.Repeat("a C GET value:1 =; ", 200) + "a C GET value:1 = !OVERLOADED")
	h.Scenario = "calm"
	if !slices.ContainsFunc(Check(h), func(v Violation) bool { return strings.Contains(v.Text, "with no fault in force") }) {
		t.Error("the refusal passed")
	}
}

func TestLedger(t *testing.T) {
	for _, tc := range []struct {
		kind, writes string // + and - are acknowledged additions and deletions, and ? is an addition in doubt
		verdicts     map[string]string
	}{
		{"count", "++?", map[string]string{"1": "lost", "2": "", "3": "", "4": "phantom", "": "lost"}},
		{"thread", "+", map[string]string{"0": "lost", "1": "", "2": "phantom"}},
		{"cart", "+-", map[string]string{"1": "lost", "2": "", "3": "revived"}},
		{"value", "++", map[string]string{"0": "lost", "1": "", "": "lost"}},
		{"value", "+-", map[string]string{"0": "revived", "": ""}},
		{"value", "+?", map[string]string{"0": "", "1": "", "": "lost"}},
	} {
		a := &account{kind: tc.kind, may: []string{""}}
		if tc.kind == "cart" {
			a.fields, a.low, a.high = []string{"f", "g"}, 2, 2
		}
		for i, w := range tc.writes {
			_, enter := a.change(map[bool]int{false: 1}[w == '-'], string(rune('0'+i)))
			enter(w != '?')
		}
		for got, want := range tc.verdicts {
			if tc.kind == "value" && got != "" {
				got += strings.Repeat(".", 200)
			}
			if a.judge(got) != want {
				t.Errorf("a %s after %s that reads %.1q: %q, and not %q", tc.kind, tc.writes, got, a.judge(got), want)
			}
		}
	}
}

func TestAWrongAnswerToBenchCounts(t *testing.T) {
	const line = "  1s  900 ops/s   p99 ms: read 1.0  write 2.0   failed 3   wrong "
	if n, wrong := readBench(line + "0\n" + line + "0\n"); n != 1800 || wrong != "" {
		t.Error(n, wrong)
	}
	if _, wrong := readBench(line + "2\n" + line + "0\n"); wrong == "" {
		t.Error("it passed")
	}
}

func TestAPanicInALogCounts(t *testing.T) {
	r := newRun()
	r.dir = t.TempDir()
	os.Mkdir(filepath.Join(r.dir, "cluster"), 0o755)
	os.WriteFile(filepath.Join(r.dir, "cluster", "us-1.log"), []byte("msg=serving\npanic: oh\nmsg=serving\n"), 0o644)
	if r.panics(); !slices.Equal(broken(Check(&r.h)...), []string{"P32"}) {
		t.Error(r.h.Notes)
	}
}

func TestOnlyACleanPassPasses(t *testing.T) {
	for _, tc := range []struct {
		out    string
		err    error
		broken string
	}{
		{"PASS cut seed=1 requests=5\n", nil, ""},
		{"FAIL cut seed=1 requests=5 broken: P3 [lost:1]\n", errors.New("exit status 1"), "P3 [lost:1]"},
		{"PASS cut seed=1 requests=5\n", errors.New("killed"), "the checker itself failed"},
		{"", nil, "the checker itself failed"},
	} {
		res := result{name: "cut"}
		if res.read(tc.out, tc.err); res.passed != (tc.broken == "") || !strings.HasPrefix(res.broken, tc.broken) {
			t.Errorf("%q: %+v", tc.out, res)
		}
	}
}

// The list must name every scenario and no other, and hold every promise that the code names.
func TestTheListOfPromisesAgrees(t *testing.T) {
	list := string(must(os.ReadFile("../../docs/promises.md")))
	named := map[string]bool{}
	for _, row := range regexp.MustCompile(`(?m)^\| [PW]\d+ .*\|([^|]*)\|$`).FindAllStringSubmatch(list, -1) {
		for _, name := range regexp.MustCompile("`([a-z-]+)`").FindAllStringSubmatch(row[1], -1) {
			if named[name[1]] = true; scenarios[name[1]].play == nil {
				t.Error("no such scenario:", name[1])
			}
		}
	}
	for name := range scenarios {
		if !named[name] {
			t.Error("no promise is checked by", name)
		}
	}
	for _, file := range must(filepath.Glob("*.go")) {
		for _, p := range regexp.MustCompile(`\bP\d+\b`).FindAllString(string(must(os.ReadFile(file))), -1) {
			if !strings.Contains(list, "\n| "+p+" |") {
				t.Error(file, "names", p)
			}
		}
	}
}
