package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

func init() {
	watch(map[string]scenario{"damaged": {play: (*run).damagedFiles, dur: 90 * second}})
}

// fill writes some megabytes, so that the stores have tables and reuse their write-ahead logs.
func (r *run) fill(reg string, megabytes int) {
	c := r.caller(reg)
	for i := range 20 * megabytes {
		c.try(reg, eventual, "", "SET", fmt.Sprint("filler:", i), strings.Repeat(fmt.Sprintf("%010d", r.rng.Int31()), 5000))
	}
}

// spoil damages a stopped node's files that match a pattern under its stores.
func (r *run) spoil(name, pattern string) {
	how, spoilt := one(r.rng, []string{"a bit flipped", "a bit flipped", "a sector zeroed", "half cut off", "been deleted"}), 0
	for _, file := range must(filepath.Glob(filepath.Join(r.nodes()[name].Data, "stores", pattern))) {
		data, err := os.ReadFile(file)
		if r.must(err); len(data) == 0 {
			continue
		}
		switch at := r.rng.Intn(len(data)); how {
		case "a bit flipped":
			data[at] ^= 1 << r.rng.Intn(8)
		case "a sector zeroed":
			clear(data[at&^511 : min(len(data), at&^511+512)])
		case "half cut off":
			data = data[:len(data)/2]
		}
		if spoilt++; how == "been deleted" {
			r.must(os.Remove(file))
		} else {
			r.must(os.WriteFile(file, data, 0o600))
		}
	}
	r.count("files damaged", spoilt)
	r.say("at %s, %d files %s have %s", name, spoilt, pattern, how)
}

// damagedFiles spoils each kind of file of each store, on a different machine each time. Then it does so to one of
// the two copies of some writes, while the other is down.
func (r *run) damagedFiles() {
	var patterns []string
	for _, store := range []string{"log/", "state/"} {
		patterns = append(patterns, store+"MANIFEST-*", store+"[0-9]*.sst", store+"[0-9]*.log")
	}
	r.round("the stores grow, and every process restarts", func() { r.fill("us", 10); r.bounce(r.names...) })
	victims := shuffled(r, r.names)
	for i, pattern := range append(shuffled(r, patterns), "../identity.json") {
		r.round(victims[i]+" is damaged", func() {
			r.fault(one(r.rng, []string{"kill", "crash", "stop"}), victims[i])
			r.spoil(victims[i], pattern)
			r.fault("start", victims[i])
			r.regain(remedy, causal, strong, "P44")
		})
		r.settle()
	}
	for _, pattern := range []string{one(r.rng, patterns[:3]), one(r.rng, patterns[3:])} {
		reg := one(r.rng, regions)
		h := r.shard(reg)
		r.round("the last sound copy is down, beside a damaged one", func() {
			r.fault("cut", reg)
			r.fault("kill", h[2])
			writes := r.plant(reg, causal, 24)
			r.all("kill", h[:2]...)
			r.spoil(h[1], pattern)
			r.all("start", h[1:]...)
			r.fault("heal")
			r.pester(8*second, reg, writes)
			r.fault("start", h[0])
			r.reread(writes, causal, "P44", regions...)
		})
		r.settle()
	}
}
