// Command peers offers one plain workload to Tidemark, Valkey, MongoDB and etcd, each started afresh on this machine:
// 90% reads and 10% writes, Zipf 0.9, at fixed rates, with every reply checked. It needs Linux, and the programs
// tidemark, valkey-server and mongod on the PATH. etcd is built in, since its packages are years out of date.
//
// It is a module of its own, so that Tidemark does not depend on the others.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	systemList = flag.String("systems", "tidemark,valkey,mongodb,etcd-local",
		"what to measure, separated by commas; also tidemark-client, tidemark-crowd and etcd-linearizable")
	rateList    = flag.String("rates", "20000,100000,400000,800000,1200000,1600000", "rising requests a second")
	duration    = flag.Duration("duration", 6*time.Second, "how long to offer each rate")
	items       = flag.Int("items", 200000, "items, each with a 32 B price and a 700 B listing")
	port        = flag.Int("port", 17000, "the first of 1,000 ports")
	tidemark    = flag.String("tidemark", "tidemark", "the program to measure")
	connections = flag.Int("connections", 10000, "tidemark-crowd's connections to each node, as far as files allow")
	etcdMember  = flag.Int("etcd-member", -1, "internal: be this region's member")
)

// systems has the ways to start each system and connect to it.
var systems = map[string]func(context.Context, *servers) (store, error){
	"tidemark":          startPipelined,
	"tidemark-client":   startGoClient,
	"tidemark-crowd":    startCrowd,
	"valkey":            startValkey,
	"mongodb":           startMongoDB,
	"etcd-local":        etcdReads{local: true}.start,
	"etcd-linearizable": etcdReads{}.start,
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if *etcdMember >= 0 {
		if err := serveEtcd(ctx, *etcdMember); err != nil {
			log.Fatal(err)
		}
		return
	}
	debug.SetGCPercent(400)
	var rates []int
	for word := range strings.SplitSeq(*rateList, ",") {
		rate, err := strconv.Atoi(word)
		if err != nil || rate < 1 {
			log.Fatalf("--rates: %q is not a rate", word)
		}
		rates = append(rates, rate)
	}
	for name := range strings.SplitSeq(*systemList, ",") {
		if err := measure(ctx, name, rates); err != nil {
			log.Fatalf("%s: %v", name, err)
		}
	}
}

// measure offers a system each rate in turn, until it answers under three quarters of one.
func measure(ctx context.Context, name string, rates []int) error {
	start := systems[name]
	if start == nil {
		return fmt.Errorf("there is no such system; see --help")
	}
	running, err := newServers()
	if err != nil {
		return err
	}
	defer running.stop()
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	connected, err := start(ctx, running)
	if err != nil {
		return err
	}
	load := newTraffic(connected)
	if err := load.fill(ctx); err != nil {
		return err
	}
	most := 0.0
	for _, rate := range rates {
		serversBefore, ownBefore := cpuSeconds(running.measured...), cpuSeconds(os.Getpid())
		got := load.offer(ctx, rate)
		serversUsed, ownUsed := cpuSeconds(running.measured...)-serversBefore, cpuSeconds(os.Getpid())-ownBefore
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if wrong := got.wrong.Load(); wrong > 0 {
			return fmt.Errorf("%d replies were wrong", wrong)
		}
		reads, writes := got.latencies()
		answered := float64(len(reads) + len(writes))
		perSecond := answered / got.elapsed.Seconds()
		fmt.Printf("%s %d read %s write %s failed %d ops/cpu %.0f answered %.0f driver %.1fus\n",
			name, rate, percentiles(reads), percentiles(writes),
			len(got.took)-int(answered), answered/serversUsed, perSecond, 1e6*ownUsed/answered)
		most = max(most, perSecond)
		if perSecond < 0.75*float64(rate) {
			break
		}
	}
	fmt.Printf("%s: most answered %.0f\n", name, most)
	return nil
}
