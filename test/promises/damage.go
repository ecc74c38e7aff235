package main

import (
	"encoding/binary"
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

// flip changes one bit of a file.
func (r *run) flip(file string, at int) {
	data, err := os.ReadFile(file)
	if r.must(err); err == nil {
		data[min(at, len(data)-1)] ^= 0x10
		r.must(os.WriteFile(file, data, 0o600))
		r.count("files damaged", 1)
		r.say("a bit of %s is flipped", strings.TrimPrefix(file, r.dir))
	}
}

// manifestHole damages a manifest's second record, after a quiet spell whose few writes are in no table. A store
// that takes the record for a torn end then seems up to date, and lacks every table. A later record would not do:
// those before it would name tables that have been compacted away, and their absence would show the damage.
func (r *run) manifestHole() {
	reg := one(r.rng, regions)
	victim := one(r.rng, r.in(reg))
	r.round("the manifest of "+victim+" is damaged before its end", func() {
		writes := r.plant(reg, causal, 48)
		r.fill(reg, 10)
		resume := r.silence()
		for range 12 {
			r.plant(reg, strong, 24)
			r.sleep(3 * second)
		}
		r.fault("stop", victim)
		for _, manifest := range must(filepath.Glob(filepath.Join(r.nodes()[victim].Data, "stores", "state", "MANIFEST-*"))) {
			const header = 7 // a checksum of four bytes, a length of two, and a type
			if data := must(os.ReadFile(manifest)); len(data) > header {
				r.flip(manifest, header+int(binary.LittleEndian.Uint16(data[4:]))+header)
			}
		}
		// The older logs are kept only to be used again, and they name tables too.
		logs := must(filepath.Glob(filepath.Join(r.nodes()[victim].Data, "stores", "state", "[0-9]*.log")))
		for _, file := range logs[:max(0, len(logs)-1)] {
			r.must(os.Remove(file))
		}
		r.fault("start", victim)
		resume()
		r.regain(remedy, causal, strong, "P44")
		r.pester(2*second, reg, writes)
	})
	r.settle()
}

// lastCopyDamaged damages only the identity file of the one machine that still has some writes.
func (r *run) lastCopyDamaged() {
	reg := one(r.rng, regions)
	h := r.shard(reg)
	r.round("the last copy has a damaged identity, beside an empty disk", func() {
		r.fault("cut", reg)
		r.fault("kill", h[2])
		writes := r.plant(reg, causal, 24)
		r.all("kill", h[:2]...)
		r.empty(h[1])
		r.flip(filepath.Join(r.nodes()[h[0]].Data, "identity.json"), 100)
		r.all("start", h...)
		r.fault("heal")
		r.reread(writes, causal, "P44", regions...)
	})
}

// damagedFiles spoils each kind of file of each store, on a different machine each time. Then it does so to one of
// the two copies of some writes, while the other is down.
func (r *run) damagedFiles() {
	r.manifestHole() // first, while a manifest's first record names no table
	patterns := []string{
		"log/MANIFEST-*", "log/*[13579].log", "log/[0-9]*.log",
		"state/MANIFEST-*", "state/[0-9]*.sst", "state/[0-9]*.log", "state/runs/*.run",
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
	r.lastCopyDamaged()
}
