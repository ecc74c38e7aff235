package main

import (
	"fmt"
	"slices"
	"time"
)

// See "Local disks" in docs/operations.md. No operator acts in these, and a reboot must cost no more than a restart.
func init() {
	local := []string{"--local-disks"}
	watch(map[string]scenario{
		"local-reboot":  {play: (*run).reboots, args: local},
		"local-in-cut":  {play: (*run).localRebootsInCut, args: local, dur: 90 * second, volumes: true},
		"local-no-show": {play: (*run).localNoShow, args: local, volumes: true},
	})
}

func (r *run) localRebootsInCut() {
	g := shuffled(r, regions)
	for _, rebooted := range [][]string{r.in(g[0]), r.names} {
		r.round(fmt.Sprint("in a cut, ", rebooted, " lose power"), func() {
			r.fault("cut", g[0])
			r.sleep(2 * second)
			r.outlastDeadline(g[0], causal, rebooted, rebooted, append(both(g[1], g[2]), g[0]+" "+causal, "P33")...)
		})
	}
}

func (r *run) localNoShow() {
	reg := one(r.rng, regions)
	absent := r.shard(reg)[0]
	r.round("all lose power, and "+absent+" stays off", func() {
		back := slices.DeleteFunc(slices.Clone(r.names), func(n string) bool { return n == absent })
		r.outlastDeadline(reg, strong, r.names, back, causal, strong, "P33")
	})
}

// outlastDeadline keeps the power off until a cart and a count have expired. Once the service that is owed is back,
// later writes must start from nothing and stay, and a new lifetime must end on time.
func (r *run) outlastDeadline(reg, level string, rebooted, back []string, owed ...string) {
	const life, outage = 12 * second, 15 * second
	c, stop := r.caller(reg), make(chan bool)
	defer time.AfterFunc(2*time.Minute, func() { close(stop) }).Stop()
	keys := c.keyNames(0, 3)
	cart, count, session := keys[0], keys[1], keys[2]
	expect := func(want, level string, cmd ...string) {
		if reply, _ := c.insist(stop, reg, level, cmd...); fmt.Sprint(reply) != want && r.ctx.Err() == nil {
			c.note("expiry", "%.3f %v gave %v around an outage, and not %s", c.now().Seconds(), cmd, reply, want)
		}
	}
	seconds := fmt.Sprint(life.Seconds())
	expect("1", causal, "HSET", cart, "hat", "1")
	expect("1", causal, "EXPIRE", cart, seconds)
	expect("OK", level, "SET", count, "100", "EX", seconds)
	r.cutPower(rebooted...)
	r.sleep(outage)
	r.all("start", back...)
	r.regain(remedy, owed...)
	expect("1", causal, "HSET", cart, "boots", "1")
	expect("1", level, "INCR", count)
	expect("OK", level, "SET", session, "ann", "PX", fmt.Sprint(lifetime.Milliseconds()))
	r.sleep(lifetime + lateBy)
	if reply, word := c.try(reg, level, "", "EXISTS", session); reply != int64(0) && r.ctx.Err() == nil {
		c.note("expiry", "%.3f EXISTS %s gave %v%s, long after its deadline", c.now().Seconds(), session, reply, word)
	}
	r.fault("heal")
	r.all("start", slices.DeleteFunc(slices.Clone(rebooted), func(n string) bool { return slices.Contains(back, n) })...)
	r.regain(remedy, causal, strong)
	expect("[boots]", strong, "HKEYS", cart)
	expect("1", strong, "GET", count)
}
