package interop

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
)

// Each library runs in all three regions at once, here or in locks.js and locks.py, and reports in lines such as these:
//
//	LIBRARY REGION held ASKED GOT LEAVING    in Unix milliseconds
//	LIBRARY REGION released
//	LIBRARY REGION admitted KEY              a limiter's key changes every half second
//	LIBRARY REGION limited KEY
const (
	lockLifetime = 4 * time.Second
	admissions   = 6
)

var (
	lockLibraries  = []string{"redsync", "redislock", "redlock", "redis-semaphore", "redis-py"}
	limitLibraries = []string{"redis_rate", "rate-limit-redis", "rate-limiter-flexible", "limits"}
	threeRegions   = []string{"us", "eu", "ap"}
)

// reports collects those lines.
type reports struct {
	sync.Mutex
	lines [][]string
}

func (r *reports) add(line string) {
	r.Lock()
	defer r.Unlock()
	r.lines = append(r.lines, strings.Fields(line))
}

func (r *reports) since(first int) [][]string {
	r.Lock()
	defer r.Unlock()
	return slices.Clone(r.lines[first:])
}

// awaitService waits until every library has done its job anew in each of some regions.
func (r *reports) awaitService(t *testing.T, regions ...string) {
	first := len(r.since(0))
	await := func(library, region, event string) {
		eventually(t, fmt.Sprintf("%s to have %s in %s", library, event, region), func() bool {
			return slices.ContainsFunc(r.since(first), func(line []string) bool { return slices.Equal(line[:3], []string{library, region, event}) })
		})
	}
	for _, region := range regions {
		for _, library := range lockLibraries {
			await(library, region, "released")
		}
		for _, library := range limitLibraries {
			await(library, region, "admitted")
			await(library, region, "limited")
		}
	}
}

func (c cluster) testLocksAndLimitersThroughACutAndAKill(t *testing.T) {
	var seen reports
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer running.Wait()
	defer stop()
	for _, region := range threeRegions {
		address := c.addresses[region+"-1"]
		running.Go(func() { runGoLibraries(ctx, region, address, seen.add) })
		for _, program := range [][]string{{"node", "locks.js"}, {"../../clients/python/.venv/bin/python", "locks.py"}} {
			arguments := []string{program[1], region, address, fmt.Sprint(lockLifetime.Milliseconds()), fmt.Sprint(admissions)}
			running.Go(func() { runReporter(ctx, t, exec.CommandContext(ctx, program[0], arguments...), seen.add) })
		}
	}
	fault := func(words ...string) {
		if err := c.Fault(ctx, words...); err != nil {
			t.Fatal(err)
		}
	}
	seen.awaitService(t, threeRegions...)
	fault("cut", "ap")
	seen.awaitService(t, "us", "eu")
	fault("heal")
	fault("kill", "us-1") // which forgets its scripts
	seen.awaitService(t, "eu")
	fault("start", "us-1")
	seen.awaitService(t, threeRegions...)
	checkExclusion(t, seen.since(0))
	checkAdmissions(t, seen.since(0))
}

func runReporter(ctx context.Context, t *testing.T, program *exec.Cmd, report func(string)) {
	var complaints strings.Builder
	program.Stderr = &complaints
	output, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Errorf("%v; scripts/test installs what these tests need", err)
		return
	}
	for lines := bufio.NewScanner(output); lines.Scan() && ctx.Err() == nil; {
		report(lines.Text())
	}
	if err := program.Wait(); ctx.Err() == nil {
		t.Errorf("%v ended with %v:\n%s", program.Args, err, &complaints)
	}
}

// checkExclusion holds each lock to its lifetime, counted from before it was asked for.
func checkExclusion(t *testing.T, lines [][]string) {
	type hold struct{ asked, got, leaving int64 }
	holds := map[string][]hold{}
	for _, line := range lines {
		if line[2] == "held" {
			var h hold
			fmt.Sscan(strings.Join(line[3:], " "), &h.asked, &h.got, &h.leaving)
			holds[line[0]] = append(holds[line[0]], h)
		}
	}
	for library, all := range holds {
		slices.SortFunc(all, func(a, b hold) int { return cmp.Compare(a.got, b.got) })
		var busyUntil int64
		for _, h := range all {
			end := min(h.leaving, h.asked+lockLifetime.Milliseconds())
			if h.got < min(busyUntil, end) {
				t.Errorf("%s was granted at %d, and was another's until %d", library, h.got, busyUntil)
			}
			busyUntil = max(busyUntil, end)
		}
	}
}

func checkAdmissions(t *testing.T, lines [][]string) {
	counts, most := map[[2]string]int{}, map[string]int{}
	for _, line := range lines {
		if line[2] == "admitted" {
			counts[[2]string{line[0], line[3]}]++
			most[line[0]] = max(most[line[0]], counts[[2]string{line[0], line[3]}])
		}
	}
	for _, library := range limitLibraries {
		if most[library] != admissions {
			t.Errorf("%s admitted up to %d for one key, and its limit is %d", library, most[library], admissions)
		}
	}
}

func runGoLibraries(ctx context.Context, region, address string, report func(string)) {
	client := redis.NewClient(&redis.Options{Addr: address})
	defer client.Close()
	var loops sync.WaitGroup
	defer loops.Wait()
	repeat := func(library string, once func(say func(words ...any))) {
		loops.Go(func() {
			for ctx.Err() == nil {
				once(func(words ...any) { report(fmt.Sprintln(append([]any{library, region}, words...)...)) })
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	lock := func(library string, acquire func() (release func() error, err error)) {
		repeat(library, func(say func(...any)) {
			asked := time.Now().UnixMilli()
			release, err := acquire()
			if err != nil {
				return
			}
			got := time.Now().UnixMilli()
			time.Sleep(20 * time.Millisecond)
			say("held", asked, got, time.Now().UnixMilli())
			if release() == nil {
				say("released")
				time.Sleep(150 * time.Millisecond) // so that the others get a turn
			}
		})
	}
	lock("redsync", func() (func() error, error) {
		mutex := redsync.New(goredis.NewPool(client)).NewMutex("redsync", redsync.WithExpiry(lockLifetime))
		return func() error {
			if _, err := mutex.ExtendContext(ctx); err != nil {
				return err
			}
			_, err := mutex.UnlockContext(ctx)
			return err
		}, mutex.LockContext(ctx)
	})
	lock("redislock", func() (func() error, error) {
		held, err := redislock.Obtain(ctx, client, "redislock", lockLifetime, nil)
		return func() error { return cmp.Or(held.Refresh(ctx, lockLifetime, nil), held.Release(ctx)) }, err
	})
	repeat("redis_rate", func(say func(...any)) {
		key := fmt.Sprint(time.Now().UnixMilli() / 500)
		result, err := redis_rate.NewLimiter(client).Allow(ctx, key, redis_rate.PerHour(admissions))
		if err == nil {
			say([]string{"limited", "admitted"}[result.Allowed], key)
		}
	})
}

// The manual's two recipes that need no other region are tried in one that is cut off.
func (c cluster) testTheRecipesForOneRegion(t *testing.T) {
	us, ap := plain(t, c.addresses["us-2"]), [2]driver{plain(t, c.addresses["ap-2"]), plain(t, c.addresses["ap-3"])}
	if err := c.Fault(t.Context(), "cut", "ap"); err != nil {
		t.Fatal(err)
	}
	for count := range 4 {
		expect(t, ap[count%2], "INCR limit:ap:ann:29871", fmt.Sprint(count+1))
		expect(t, ap[count%2], "EXPIRE limit:ap:ann:29871 120", "1")
	}
	expect(t, us, "SET session:{4f1c} ann EX 3600", "OK")
	expect(t, ap[0], "SET ended:{4f1c} 1 EX 86400", "OK")
	expect(t, ap[0], "DEL session:{4f1c}", "0")
	if err := c.Fault(t.Context(), "heal"); err != nil {
		t.Fatal(err)
	}
	for _, send := range []driver{us, ap[1]} {
		eventually(t, "the session and its end to meet", func() bool { return send("MGET session:{4f1c} ended:{4f1c}") == "[ann 1]" })
	}
}
