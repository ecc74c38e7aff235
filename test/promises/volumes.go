package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// These scenarios give each node an ext4 file system of its own, on a loop device. That takes root, on Linux.
func init() {
	watch(map[string]scenario{
		"power-loss": {play: (*run).powerLosses, dur: 80 * second, volumes: true},
		"full-disk":  {play: (*run).fullDisks, dur: 80 * second, volumes: true},
		"slow-disk":  {play: (*run).slowDisks, volumes: true},
	})
}

const (
	freezeVolume   = 0xc0045877 // FIFREEZE
	thawVolume     = 0xc0045878 // FITHAW
	shutDownVolume = 0x8004587d // EXT4_IOC_SHUTDOWN
	flushNothing   = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

func (r *run) folder(name string) string { return filepath.Join(r.dir, "cluster", name) }
func (r *run) image(name string) string  { return filepath.Join(r.dir, "old-image-"+name) }

func (r *run) shell(words ...string) bool {
	out, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		r.abort(fmt.Errorf("%v: %v: %s", words, err, out))
	}
	return err == nil
}

// mountVolumes makes a volume for each node, and returns how to take them away.
func (r *run) mountVolumes() (unmount func()) {
	var mounted []string
	for _, reg := range regions {
		for i := range num(r.args[slices.Index(r.args, "--nodes")+1]) {
			n := fmt.Sprint(reg, "-", i+1)
			r.must(os.MkdirAll(r.folder(n), 0o755))
			if r.shell("mkfs.ext4", "-q", "-m0", "-Enodiscard,lazy_journal_init=1", r.image(n), "1G") && r.mount(n) {
				mounted = append(mounted, n)
			}
		}
	}
	return func() {
		for _, n := range mounted {
			exec.Command("umount", "--lazy", r.folder(n)).Run()
			os.Remove(r.image(n))
		}
	}
}

func (r *run) mount(name string) bool {
	return r.shell("mount", "-o", "loop,noinit_itable", r.image(name), r.folder(name))
}

// control gives an order to a node's volume, and to no other file system.
func (r *run) control(name string, order uintptr, arg uint32) {
	var own, outer syscall.Stat_t
	if err := errors.Join(syscall.Stat(r.folder(name), &own), syscall.Stat(r.dir, &outer)); err != nil || own.Dev == outer.Dev {
		r.abort(fmt.Errorf("%s has no volume of its own: %v", name, err))
		return
	}
	folder, err := os.Open(r.folder(name))
	if r.must(err); err != nil {
		return
	}
	defer folder.Close()
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, folder.Fd(), order, uintptr(unsafe.Pointer(&arg))); errno != 0 {
		r.abort(fmt.Errorf("order %#x to the volume of %s: %v", order, name, errno))
	}
}

// lasting records a fault of the script's own making, which lasts until the result is called.
func (r *run) lasting(kind string, nodes ...string) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var faults []*Fault
	for _, n := range nodes {
		faults = append(faults, &Fault{Kind: kind, On: n, From: r.now(), To: forever})
	}
	r.h.Faults = append(r.h.Faults, faults...)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, f := range faults {
			f.To = r.now()
		}
	}
}

// cutPower stops machines at one moment, and drops all that they had not synced. A file that was never synced shows that it did.
func (r *run) cutPower(names ...string) {
	nodes := r.nodes()
	if slices.ContainsFunc(names, func(n string) bool { return nodes[n].Pid <= 1 }) {
		r.giveUp("crashed", "one of %v stopped by itself", names)
	}
	if r.ctx.Err() != nil {
		return
	}
	end := r.lasting("pause", names...)
	for _, n := range names {
		r.must(syscall.Kill(nodes[n].Pid, syscall.SIGSTOP))
	}
	canary := fmt.Sprint("unsynced", r.serial.Add(1))
	each(names, len(names), func(n string) {
		r.must(os.WriteFile(filepath.Join(r.folder(n), canary), []byte(canary), 0o600))
		r.control(n, shutDownVolume, flushNothing)
	})
	r.all("crash", names...)
	end()
	for _, n := range names {
		if r.shell("umount", r.folder(n)) && r.mount(n) {
			if text, _ := os.ReadFile(filepath.Join(r.folder(n), canary)); string(text) == canary {
				r.note("progress", "the loss of power at %s kept a write that was not synced", n)
			}
			os.Remove(filepath.Join(r.folder(n), canary))
			r.count("volumes that lost power", 1)
		}
	}
}

// powerLosses takes the power under load. Every acknowledged write was synced, so none may be lost, even if no other region had it.
func (r *run) powerLosses() {
	g := shuffled(r, regions)
	for i := range 4 {
		r.round("everything loses power", func() {
			if i%2 == 1 {
				r.fill(g[0], 10)
			}
			r.cutPower(r.names...)
			r.all("start", r.names...)
			if i == 2 { // and again, as it recovers
				r.sleep(time.Duration(r.rng.Intn(1500)) * time.Millisecond)
				r.cutPower(r.names...)
				r.all("start", r.names...)
			}
			r.regain(remedy, causal, strong, "P35")
		})
	}
	for _, reg := range g[:2] {
		r.round(reg+" loses power in a cut, and returns short of a machine", func() {
			r.fault("cut", reg)
			r.expose(reg, 2*second)
			r.cutPower(r.in(reg)...)
			r.all("start", r.shard(reg)[:2]...)
			r.sleep(3 * second)
			r.trust(reg)
			r.regain(remedy, causal, "P5 P37")
		})
	}
	r.round("two regions lose power, and one returns to the third, which was cut off", func() {
		r.fault("cut", g[0])
		r.expose(strong, grace)
		r.cutPower(r.inAll(g[1:]...)...)
		r.fault("heal")
		r.all("start", r.in(g[1])...)
		r.sleep(3 * second)
		r.trust(g[1])
		r.regain(remedy, append(both(g[0], g[1]), "P4 P37")...)
	})
}

// fillUp leaves only so many bytes free on the nodes' volumes, until the result is called.
func (r *run) fillUp(free int64, nodes ...string) (relieve func()) {
	end := r.lasting("full", nodes...)
	for _, n := range nodes {
		var volume syscall.Statfs_t
		r.must(syscall.Statfs(r.folder(n), &volume))
		// With nothing to be left it may run out of room, which is the aim.
		exec.Command("fallocate", "-l", fmt.Sprint(int64(volume.Bavail)*int64(volume.Bsize)-free), filepath.Join(r.folder(n), "ballast")).Run()
	}
	return func() {
		for _, n := range nodes {
			r.must(os.Remove(filepath.Join(r.folder(n), "ballast")))
		}
		end()
	}
}

// fullDisks fills disks into their reserve, and to the last block. No process may exit, and all must resume unaided.
func (r *run) fullDisks() {
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	for _, free := range []int64{40 << 20, 0} {
		r.round(fmt.Sprintf("a leader's disk has %d bytes free", free), func() {
			n := r.leader(key, g[0], map[bool]string{true: "strong_leader", false: "regional_leader"}[free == 0])
			relieve := r.fillUp(free, n)
			r.regain(remedy, causal, strong, "P44")
			r.blames(n)
			relieve()
			r.regain(remedy, causal, strong, "P44")
		})
		r.round(fmt.Sprintf("all disks of %s have %d bytes free", g[1], free), func() {
			relieve := r.fillUp(free, r.in(g[1])...)
			r.sleep(grace)
			r.refuse(3*second, "writes", "P44", g[1])
			r.regain(remedy, append(both(g[0], g[2]), "P44")...)
			relieve()
			r.regain(remedy, causal, strong, "P44")
		})
	}
	r.round("every disk is full, and everything reboots", func() {
		relieve := r.fillUp(0, r.names...)
		r.sleep(grace)
		r.all("crash", r.names...)
		relieve()
		r.all("start", r.names...)
		r.regain(remedy, causal, strong, "P44")
	})
}

// slowDisks has volumes take writes only for a moment now and then. Other machines' clients are owed service.
func (r *run) slowDisks() {
	g, key := shuffled(r, regions), one(r.rng, r.keysOf("hot"))
	slow := func(stall time.Duration, debts []string, nodes ...string) {
		defer r.lasting("slow", nodes...)()
		var wg sync.WaitGroup
		stop := make(chan bool)
		for _, n := range nodes {
			wg.Go(func() {
				for r.pause(20*time.Millisecond, stop) {
					r.control(n, freezeVolume, 0)
					r.pause(stall, stop)
					r.control(n, thawVolume, 0)
				}
			})
		}
		r.sleep(grace)
		r.owe(8*second, append(debts, "P13")...)
		close(stop)
		wg.Wait()
	}
	all := []string{causal, strong}
	for _, stall := range []time.Duration{200 * time.Millisecond, 1500 * time.Millisecond} {
		for _, which := range []string{"regional_leader", "strong_leader"} {
			r.round(fmt.Sprint("the disk of a ", strings.ReplaceAll(which, "_", " "), " takes ", stall), func() { slow(stall, all, r.leader(key, g[0], which)) })
		}
		r.round(fmt.Sprint("all disks of ", g[1], " take ", stall), func() { slow(stall, both(g[0], g[2]), r.in(g[1])...) })
	}
}
