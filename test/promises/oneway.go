package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

func init() {
	watch(map[string]scenario{"one-way": {play: (*run).oneWayCuts, dur: 90 * second}})
}

// relays carries all bytes between nodes, and can hold back those that go one way, as TCP does over a link that drops them.
type relays struct {
	*run
	held sync.Map // of [2]string{from, to}
}

// interpose restarts every node with a configuration in which the others' peer addresses are relays of its own.
func (r *run) interpose() *relays {
	s, file := &relays{run: r}, filepath.Join(r.dir, "cluster", "tidemark.toml")
	text, err := os.ReadFile(file)
	r.must(err)
	r.all("kill", r.names...)
	for _, from := range r.names {
		own := string(text)
		for _, m := range regexp.MustCompile(`(?s)name = "(.*?)".*?peer = (".*?")`).FindAllStringSubmatch(own, -1) {
			if m[1] != from {
				own = strings.Replace(own, m[2], fmt.Sprintf("%q", s.listen(from, m[1], strings.Trim(m[2], `"`))), 1)
			}
		}
		r.must(os.WriteFile(file, []byte(own), 0o644))
		r.fault("start", from)
	}
	r.must(os.WriteFile(file, text, 0o644))
	return s
}

func (s *relays) listen(from, to, addr string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", addr)
			if err != nil {
				in.Close()
				continue
			}
			s.count("connections relayed", 1)
			go s.carry(in, out, [2]string{from, to})
			go s.carry(out, in, [2]string{to, from})
		}
	}()
	return listener.Addr().String()
}

func (s *relays) carry(in, out net.Conn, way [2]string) {
	defer out.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := in.Read(buffer)
		for _, held := s.held.Load(way); held && s.ctx.Err() == nil; _, held = s.held.Load(way) {
			s.sleep(20 * time.Millisecond)
		}
		if _, failed := out.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// oneWayCuts lets nodes and regions hear but not send, or send but not hear.
func (r *run) oneWayCuts() {
	var s *relays
	r.round("every process restarts behind relays", func() { s = r.interpose() })
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	but := func(nodes ...string) []string {
		return slices.DeleteFunc(slices.Clone(r.names), func(n string) bool { return slices.Contains(nodes, n) })
	}
	cut := func(from, to, excused []string, debts ...string) {
		r.round(fmt.Sprint("nothing passes from ", from, " to ", to), func() {
			defer r.lasting("one-way", excused...)()
			defer s.held.Clear()
			for _, a := range from {
				for _, b := range to {
					s.held.Store([2]string{a, b}, true)
				}
			}
			r.sleep(grace)
			r.regain(remedy-grace, debts...)
		})
	}
	for _, which := range []string{"regional_leader", "strong_leader"} {
		n := []string{r.leader(key, g[0], which)}
		cut(n, but(n...), n, causal, strong)
		n = []string{r.leader(key, g[1], which)}
		cut(but(n...), n, n, causal, strong)
	}
	home, rest := r.in("eu"), append(both("us", "ap"), "eu "+causal)
	cut(home, but(home...), nil, rest...)
	cut(but(home...), home, nil, rest...)
	cut(r.in(g[0]), r.in(g[1]), nil, causal, strong, "P20")
	// A leader that is heard on one side keeps its quorum, so no election replaces it.
	n := []string{r.leader(key, g[2], "regional_leader")}
	cut(n, but(r.in(g[2])...), n, causal, strong, "visitors")
	n = []string{r.leader(key, g[2], "strong_leader")}
	cut(n, slices.DeleteFunc(r.in(region(n[0])), func(m string) bool { return m == n[0] }), n, causal, strong)
	if r.mu.Lock(); r.h.Audited["connections relayed"] < len(r.names)*(len(r.names)-1)/2 {
		r.abort(fmt.Errorf("the nodes did not use the relays"))
	}
	r.mu.Unlock()
}
