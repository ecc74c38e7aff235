package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A watched scenario adds to the sessions: probes, which show when and where service stops; the audits
// of several.go, unless it destroys writes; and at the end a repeat of every ONCE write.
func watched(script func(*run)) func(*run) {
	return func(r *run) {
		var wg sync.WaitGroup
		stop, keys := make(chan bool), [2][]string{r.keyPerShard(), r.keyPerShard()}
		r.say("watching")
		for _, f := range r.audits() {
			if !r.lossy {
				wg.Go(func() { f(stop) })
			}
		}
		wg.Go(func() { r.probes(keys, stop) })
		r.sleep(3 * second)
		script(r)
		r.fault("heal")
		r.say("== the end")
		r.mend()
		r.settle() // before the repeats, since a strong request can repair its key
		r.replay()
		close(stop)
		wg.Wait()
	}
}

func (h *History) watched() bool {
	return slices.ContainsFunc(h.Faults, func(f *Fault) bool { return f.Kind == "said" })
}

// say adds a line to the timeline. One that starts with "==" begins a round.
func (r *run) say(format string, a ...any) { r.record("said", fmt.Sprintf(format, a...), r.now()) }

func (r *run) count(kind string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.h.Audited[kind] += n
}

// pause sleeps, and tells whether to go on.
func (r *run) pause(d time.Duration, stop chan bool) bool {
	select {
	case <-stop:
	case <-r.ctx.Done():
	case <-time.After(d):
		return true
	}
	return false
}

// admin runs one of the operator's commands on the cluster.
func (r *run) admin(verb string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(r.ctx, 3*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, r.bin, slices.Concat(strings.Fields(verb), []string{"--dir", filepath.Join(r.dir, "cluster")}, args)...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func lastLine(text string) string { return text[strings.LastIndex(text, "\n")+1:] }

// operate is admin for a command that has to succeed.
func (r *run) operate(verb string, args ...string) {
	begun := r.now()
	r.say("%s %s ...", verb, strings.Join(args, " "))
	out, err := r.admin(verb, args...)
	if r.say("%s took %.1f s: %s", verb, (r.now() - begun).Seconds(), lastLine(out)); err != nil {
		r.note("operate "+commandPromises[verb], "%s %v: %v: %s", verb, args, err, lastLine(out))
	}
}

// remedyWith gives an operator's word, and gives it again with a further flag, which must be true, if the
// command or `status` then asks for that.
func (r *run) remedyWith(flag, verb string, args ...string) {
	asks := func() bool { out, _ := r.admin("status"); return strings.Contains(out, flag) }
	if !asks() {
		out, err := r.admin(verb, args...)
		if r.say("%s %s: %s", verb, strings.Join(args, " "), lastLine(out)); err == nil && !asks() {
			return
		} else if err != nil && !strings.Contains(out, flag) {
			r.note("operate "+commandPromises[verb], "%s %v: %v: %s", verb, args, err, lastLine(out))
			return
		}
	}
	r.operate(verb, append(slices.Clone(args), flag)...)
}

type place struct {
	Shard    int
	Replicas []string
}

func (r *run) locate(key string) (p place) {
	for try := 0; try < 2*len(r.names) && len(p.Replicas) == 0; try++ {
		text, _ := r.clients[r.names[try%len(r.names)]].Do(r.ctx, "LOCATE", key).Text()
		json.Unmarshal([]byte(text), &p)
	}
	return p
}

// holders lists the machines of a region that hold a key, in random order.
func (r *run) holders(key, reg string) []string {
	list := slices.DeleteFunc(r.locate(key).Replicas, func(n string) bool { return region(n) != reg })
	if len(list) < 3 {
		r.abort(fmt.Errorf("LOCATE names %v as the holders of %s in %s", list, key, reg))
		return r.in(reg)[:3]
	}
	return shuffled(r, list)
}

func (r *run) keyPerShard() []string {
	byShard := map[int]string{}
	for range 20 * len(r.names) {
		key := fmt.Sprint("hot:", r.serial.Add(1))
		byShard[r.locate(key).Shard] = key
	}
	keys := slices.Sorted(maps.Values(byShard))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys = append(r.keys, keys...)
	return keys
}

// The probes of a region share a token that has only been there, but for the visitor's, which is the
// next region's.
var probeKinds = []struct{ name, level, cmd string }{
	{"eventual-read", eventual, "GET"}, {"causal-read", causal, "GET"}, {"causal-write", causal, "INCR"},
	{"strong-read", strong, "GET"}, {"strong-write", strong, "INCR"}, {"visitor-read", causal, "GET"},
	{"bare-read", causal, "GET"},
}

func (o *Op) probe() string {
	if kind, is := strings.CutPrefix(o.Sess, "probe/"); is {
		return kind
	}
	return ""
}

// probes sends each kind of request to each region ten times a second, without waiting for answers.
func (r *run) probes(keys [2][]string, stop chan bool) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	defer wg.Wait()
	held, s := map[string]*Op{}, r.session("", "", "home")
	for r.pause(100*time.Millisecond, stop) {
		for i, reg := range regions {
			for _, k := range probeKinds {
				from, key := reg, one(s.rng, keys[0])
				if k.level == strong {
					key = one(s.rng, keys[1])
				} else if k.name == "visitor-read" {
					from = regions[(i+1)%3]
				}
				mu.Lock()
				if s.name, s.held = "probe/"+k.name, nil; held[from] != nil {
					s.held = []*Op{held[from]}
				}
				mu.Unlock()
				o := s.op(one(s.rng, r.in(reg)), k.level, k.cmd, key)
				o.Home = from == reg
				o.Bare = k.name == "bare-read"
				wg.Go(func() {
					if !r.hush.TryRLock() {
						return
					}
					defer r.hush.RUnlock()
					if r.send(o); !o.ok() {
						r.mu.Lock()
						defer r.mu.Unlock()
						if !r.h.excused(o) {
							r.failed = append(r.failed[max(0, len(r.failed)-1000):], o)
						}
					} else if o.Home && o.Level == causal {
						mu.Lock()
						defer mu.Unlock()
						if held[reg] == nil || o.Cmd[0] == "INCR" && o.ID > held[reg].ID {
							held[reg] = o
						}
					}
				})
			}
		}
	}
}

// debts reads a list of what regions must serve. Each is "REGION KIND", or a KIND for all regions, where the
// kind is a level or "visitors". One that starts with P names the promises at stake, and one with a colon is a key.
// Where causal requests are owed, so are bare ones.
func debts(list []string) (faults []*Fault) {
	var promise string
	var keys []string
	for _, debt := range list {
		words, where := strings.Fields(debt), regions
		if debt[0] == 'P' {
			promise = debt
			continue
		} else if strings.Contains(debt, ":") {
			keys = append(keys, debt)
			continue
		} else if len(words) == 2 {
			where = words[:1]
		}
		for _, reg := range where {
			faults = append(faults, &Fault{Kind: "owed", On: reg, Arg: words[len(words)-1]})
			if words[len(words)-1] == causal {
				faults = append(faults, &Fault{Kind: "owed", On: reg, Arg: bare})
			}
		}
	}
	for _, f := range faults {
		f.Promise, f.Keys = promise, keys
	}
	return faults
}

// owe lets some time pass, in which regions must serve.
func (r *run) owe(span time.Duration, list ...string) {
	begun := r.now()
	r.sleep(span)
	r.owed(begun, list...)
}

func (r *run) owed(begun time.Duration, list ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range debts(list) {
		if f.Arg == bare && r.patience.Load() > 0 { // a bare command cannot ask for longer
			continue
		}
		f.From, f.To = begun, r.now()
		r.h.Faults = append(r.h.Faults, f)
	}
}

// expect marks the debts since begun that a known issue leaves unpaid, if they are owed for the given promise.
// They are still checked and reported, and the run fails if all of them are paid.
func (r *run) expect(issue, promise string, begun time.Duration, list ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, debt := range debts(list) {
		for _, f := range r.h.Faults {
			if f.Kind == "owed" && f.From == begun && f.Promise == promise && f.On == debt.On && f.Arg == debt.Arg {
				f.Known = issue
			}
		}
	}
}

// remedy is how long the documents give a cluster to serve again after an operator's word or a second fault.
const remedy = 15 * second

// regain waits, at most limit, until the probes have stopped failing, and then demands service.
func (r *run) regain(limit time.Duration, list ...string) {
	begun, owed := r.now(), debts(list)
	failing := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return slices.ContainsFunc(r.failed, func(o *Op) bool {
			return o.Ret > r.now()-2*second && slices.ContainsFunc(owed, func(f *Fault) bool { return f.On == region(o.Node) && o.owedBy(f.Arg) })
		})
	}
	for r.sleep(2 * second); failing() && r.now() < begun+limit && r.ctx.Err() == nil; {
		r.sleep(second / 5)
	}
	r.owe(4*second, list...)
}

// refuse lets some time pass, in which regions must not answer what: see Fault.
func (r *run) refuse(span time.Duration, what, promise string, regs ...string) {
	begun := r.now()
	r.sleep(span)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, reg := range regs {
		r.h.Faults = append(r.h.Faults, &Fault{Kind: "barred", On: reg, Arg: what, From: begun, To: r.now(), Promise: promise})
	}
}

// waits demands that regions refuse, as the doubtful machines are absent or cannot prove their disks, and that
// `status` says so. With no other machine a region may answer nothing, and with one it may take no write.
func (r *run) waits(doubtful ...string) {
	var wg sync.WaitGroup
	for _, reg := range regions {
		if rest := slices.DeleteFunc(r.in(reg), func(n string) bool { return slices.Contains(doubtful, n) }); len(rest) < 2 {
			wg.Go(func() { r.refuse(4*second, []string{"anything", "writes"}[len(rest)], "P2 P36", reg) })
		}
	}
	r.sleep(4 * second)
	wg.Wait()
	if out, err := r.admin("status"); err == nil {
		r.note("status P36", "it exits 0 while %v are absent or unproven:\n%s", doubtful, out)
	}
}

// mend waits until every running node serves every level again, which it must within 30 s.
func (r *run) mend() {
	begun, s := r.now(), r.session("mend", "", "home")
	up := slices.DeleteFunc(slices.Clone(r.names), func(n string) bool { return r.gone[n] })
	keys := r.keysOf("hot")
	for calm := 0; calm < 2 && r.ctx.Err() == nil; r.sleep(second / 2) {
		var ops []*Op
		for _, key := range keys {
			for _, reg := range regions {
				if nodes := slices.DeleteFunc(slices.Clone(up), func(n string) bool { return region(n) != reg }); len(nodes) > 0 {
					ops = append(ops, s.op(one(s.rng, nodes), strong, "GET", key))
					ops[len(ops)-1].Timeout = 5 * second // only being stuck counts here, and not being slow
				}
			}
		}
		each(ops, len(ops), func(o *Op) { r.send(o) })
		if i := slices.IndexFunc(ops, func(o *Op) bool { return !o.ok() }); i < 0 {
			calm++
		} else if calm = 0; r.now() > begun+30*second {
			out, _ := r.admin("status")
			r.giveUp("stuck", "no full service 30 s after the faults ended: %v\n%s", ops[i], out)
		}
	}
	for len(r.gone) == 0 && r.ctx.Err() == nil {
		if out, err := r.admin("status"); err == nil {
			break
		} else if r.sleep(second / 2); r.now() > begun+60*second {
			r.giveUp("stuck", "not healthy 60 s after the faults ended:\n%s", out)
		}
	}
}

func (r *run) keysOf(fam string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.keys), func(key string) bool { return family(key) != fam })
}

const onceLimit = 15*time.Minute - 20*second // leaves time for the repeats themselves

// replay repeats the answered ONCE writes that should still be remembered, strong ones in any region. The
// checks then demand the first reply, and no second effect.
func (r *run) replay() {
	r.mu.Lock()
	sent := slices.Clone(r.h.Ops)
	r.mu.Unlock()
	r.gate.Lock() // so that the sessions' requests have ended
	s, seen := r.session("replay", "", "roam"), map[string]bool{}
	var repeats []*Op
	for _, o := range sent {
		if o.Once == "" || !o.ok() || seen[o.Once] || r.now()-o.Call > onceLimit || r.forgot(o) {
			continue
		}
		seen[o.Once] = true
		nodes := slices.DeleteFunc(slices.Clone(r.names), func(n string) bool { return r.gone[n] || o.Level != strong && region(n) != region(o.Node) })
		if len(nodes) > 0 {
			repeats = append(repeats, &Op{Sess: "replay", Node: one(s.rng, nodes), Level: o.Level, Cmd: o.Cmd, Once: o.Once, Token: o.Token, After: o.After})
		}
	}
	r.gate.Unlock()
	r.say("repeating %d ONCE writes", len(repeats))
	each(repeats, 64, func(o *Op) {
		if r.send(o); o.ok() {
			r.count("ONCE writes repeated at the end", 1)
		}
	})
}

// forgot: a weaker write's id may have gone with its region's disks. Only once-after-wipe repeats such
// writes, so that their second effects cannot hide other faults in the other scenarios.
func (r *run) forgot(o *Op) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.h.Faults, func(f *Fault) bool {
		return f.Kind == "forget" && o.Level != strong && f.On == region(o.Node) && o.Call >= f.From && o.Call < f.To
	})
}

// timeline prints the faults of a watched run, and the spans in which running nodes failed probes.
// A probe fails only if it is refused or takes a whole TIMEOUT, so shorter gaps do not show.
func (h *History) timeline(w io.Writer) {
	if !h.watched() {
		return
	}
	type line struct {
		at   time.Duration
		text string
	}
	var lines []line
	add := func(at time.Duration, verb, what string) { // joins the faults of one moment
		for i, l := range lines {
			if strings.HasPrefix(l.text, verb+" ") && (l.at-at).Abs() < second/2 {
				lines[i].text += " " + what
				return
			}
		}
		lines = append(lines, line{at, verb + " " + what})
	}
	for _, f := range h.Faults {
		switch f.Kind {
		case "owed", "forget", "barred":
		case "stall":
			lines = append(lines, line{f.From, fmt.Sprintf("the checker itself stalled for %.1f s", (f.To - f.From).Seconds())})
		case "wipe":
			lines = append(lines, line{f.To, fmt.Sprintf("weaker writes of %s since %.1f may have been destroyed", f.On, f.From.Seconds())})
		case "said":
			lines = append(lines, line{f.From, f.On})
		case "kill":
			if add(f.From, cmp.Or(f.Arg, f.Kind), f.On); f.To != forever {
				add(f.To, "start", f.On)
			}
		default:
			if add(f.From, f.Kind, strings.TrimSpace(f.On+" "+f.Arg)); f.To != forever && f.To > f.From {
				add(f.To, "end of", f.Kind+" "+f.On)
			}
		}
	}
	groups := map[string][]*Op{}
	for _, o := range h.Ops {
		if o.probe() != "" && !h.excused(o) {
			name := region(o.Node) + " " + o.probe()
			groups[name] = append(groups[name], o)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		for ops := groups[name]; len(ops) > 0; ops = ops[1:] {
			if ops[0].ok() {
				continue
			}
			last, errs, nodes := 0, map[string]int{}, map[string]bool{}
			for i := 0; i < len(ops) && ops[i].Call < ops[last].Call+2*second; i++ {
				if !ops[i].ok() {
					last, nodes[ops[i].Node] = i, true
					errs[ops[i].word()]++
				}
			}
			lines = append(lines, line{ops[0].Call, fmt.Sprintf("    gap %-16s %4.1f s, to %.1f: of %d, %s at %s", name, (ops[last].Call - ops[0].Call).Seconds(),
				ops[last].Call.Seconds(), last+1, strings.TrimPrefix(fmt.Sprint(errs), "map"), strings.Join(slices.Sorted(maps.Keys(nodes)), ","))})
			ops = ops[last:]
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	for _, l := range lines {
		fmt.Fprintf(w, "%6.1f %s\n", l.at.Seconds(), l.text)
	}
}

// compare reports what the clients of some nodes have got since begun, and what all others have.
func (r *run) compare(nodes []string, begun time.Duration) {
	end := r.now()
	r.sleep(timeout + slack)
	r.mu.Lock()
	sent := slices.Clone(r.h.Ops)
	r.mu.Unlock()
	for _, k := range probeKinds {
		text := ""
		for _, own := range []bool{true, false} {
			var took []time.Duration
			errs := map[string]int{}
			for _, o := range sent {
				if o.probe() == k.name && o.Call > begun && o.Call < end && slices.Contains(nodes, o.Node) == own && o.Err != "NOCONN" {
					took = append(took, o.Ret-o.Call)
					errs[cmp.Or(o.word(), "ok")]++
				}
			}
			if slices.Sort(took); len(took) > 0 {
				text += fmt.Sprintf("; %s p50 %d p99 %d ms %s", map[bool]string{true: "theirs", false: "others"}[own],
					took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds(), strings.TrimPrefix(fmt.Sprint(errs), "map"))
			}
		}
		r.say("%-13s%s", k.name, text)
	}
}

// frozen stops a node's process, by our own signal, for as long as f takes.
func (r *run) frozen(name string, f func(node)) {
	n, begun := r.nodes()[name], r.now()
	if n.Pid <= 1 {
		r.abort(fmt.Errorf("%s is not running", name))
		return
	}
	r.must(syscall.Kill(n.Pid, syscall.SIGSTOP))
	r.sleep(100 * time.Millisecond)
	f(n)
	r.must(syscall.Kill(n.Pid, syscall.SIGCONT))
	r.record("pause", name, begun)
}

// blames demands that `status` fail, and name the machines among its findings, within 10 s.
func (r *run) blames(nodes ...string) {
	for begun := r.now(); r.ctx.Err() == nil; r.sleep(second) {
		out, err := r.admin("status")
		_, findings, _ := strings.Cut(out, "\n! ")
		if err != nil && !slices.ContainsFunc(nodes, func(n string) bool { return !strings.Contains(findings, n) }) {
			return
		} else if r.now() > begun+10*second {
			r.note("status", "it does not fail and name %v:\n%s", nodes, out)
			return
		}
	}
}
