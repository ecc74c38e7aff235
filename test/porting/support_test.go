// Package porting tests tidemark import and export, on a real cluster and real Redis servers.
package porting

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// strongPrefix is the cluster's strong-only prefix.
const strongPrefix = "strong:"

// farOff is a deadline in 2100.
const farOff = 4102444800123

func TestMain(m *testing.M) { devtest.Main(m) }

// cluster has TLS, users and a strong-only prefix. Each test keeps to keys of its own.
type cluster struct {
	*dev.Cluster
	// address and direct are of a node in the first region.
	address string
	direct  *redis.Client
}

func TestImportAndExport(t *testing.T) {
	c := cluster{Cluster: devtest.Start(t, dev.Options{NodesPerRegion: 1, Secure: true})}
	settings, err := os.ReadFile(c.path("tidemark.toml"))
	must(t, err)
	settings = bytes.Replace(settings, []byte("strong_only = []"), []byte("strong_only = ['"+strongPrefix+"']"), 1)
	must(t, os.WriteFile(c.path("tidemark.toml"), settings, 0o600))
	c.run(t, "", "reload").succeeded(t)
	members, err := c.Members()
	must(t, err)
	c.address = members[0].Address
	c.direct = c.connect(t, c.address)

	// This comes before any key that expires, since reclaiming one is a write.
	t.Run("AnExportGoesOnOnlyIfNothingWasWritten", c.testAnExportGoesOnOnlyIfNothingWasWritten)
	// Each list runs beside the others. Only two of them export, since a shard allows two frozen copies.
	runLists(t, map[string]func(*testing.T){
		"FromRedis":                        c.testFromRedis,
		"WhatCannotBeCarriedIsNamed":       c.testWhatCannotBeCarriedIsNamed,
		"LinesGoOnFromTheirCheckpoint":     c.testLinesGoOnFromTheirCheckpoint,
		"ASourceNearItsLimit":              c.testASourceNearItsLimit,
		"ASourceThatLimitsReplies":         c.testASourceThatLimitsReplies,
		"ASourceThatEvicts":                c.testASourceThatEvicts,
		"AStreamThatGrowsAsItIsRead":       c.testAStreamThatGrowsAsItIsRead,
		"AKillAmidAQuestionAboutADeadline": c.testAKillAmidAQuestionAboutADeadline,
	}, map[string]func(*testing.T){
		"LinesComeBackTheSame":        c.testLinesComeBackTheSame,
		"AScanGoesOnFromItsCursor":    c.testAScanGoesOnFromItsCursor,
		"AScanStartsAgainAfterAWrite": c.testAScanStartsAgainAfterAWrite,
		"AnExpiredKeyReplacesToo":     c.testAnExpiredKeyReplacesToo,
		"FromAReplica":                c.testFromAReplica,
		"ThroughABalancer":            c.testThroughABalancer,
		"FromAClusterWithAGap":        c.testFromAClusterWithAGap,
		"ExistingKeys":                c.testExistingKeys,
	}, map[string]func(*testing.T){
		"FromASecureRedisCluster":           c.testFromASecureRedisCluster,
		"Rights":                            c.testRights,
		"AnImportSurvivesKills":             c.testAnImportSurvivesKills,
		"AHalfWrittenKeyThatHasGoneIsNamed": c.testAHalfWrittenKeyThatHasGoneIsNamed,
		"AKeyDeletedBetweenRunsIsNamed":     c.testAKeyDeletedBetweenRunsIsNamed,
		"ALineRemovedBetweenRunsIsNamed":    c.testALineRemovedBetweenRunsIsNamed,
	})
	t.Run("AnExportThatAlwaysFailsInOneKeyEnds", c.testAnExportThatAlwaysFailsInOneKeyEnds)
	t.Run("OpenReservationsAreNamed", c.testOpenReservationsAreNamed) // from here on, an import of a count freezes a copy too
	t.Run("TheLargestKeys", c.testTheLargestKeys)
	t.Run("TheLargestSortedSet", c.testTheLargestSortedSet)
}

func runLists(t *testing.T, lists ...map[string]func(*testing.T)) {
	var running sync.WaitGroup
	for _, list := range lists {
		running.Go(func() {
			for _, name := range slices.Sorted(maps.Keys(list)) {
				t.Run(name, list[name])
			}
		})
	}
	running.Wait()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// await gives up only when the test binary is about to time out, since a starved machine can take any time.
func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	deadline, limited := t.Deadline()
	for !holds() {
		if limited && time.Until(deadline) < 10*time.Second {
			t.Fatalf("still waiting for %s", what)
		}
		time.Sleep(time.Millisecond)
	}
}

func (c cluster) path(name string) string { return filepath.Join(c.Dir(), name) }

func (c cluster) connect(t *testing.T, address string) *redis.Client {
	entry, err := c.Login()
	must(t, err)
	node := redis.NewClient(&redis.Options{
		Addr: address, TLSConfig: entry.TLS, Password: entry.Password, Protocol: 2, ReadTimeout: -1,
	})
	t.Cleanup(func() { node.Close() })
	return node
}

// process is one run of the program.
type process struct {
	*exec.Cmd
	output, log strings.Builder
	err         error
	ended       chan struct{}
}

func start(t *testing.T, folder, input string, arguments ...string) *process {
	return startReading(t, folder, strings.NewReader(input), arguments...)
}

func startReading(t *testing.T, folder string, input io.Reader, arguments ...string) *process {
	p := &process{Cmd: exec.CommandContext(t.Context(), devtest.Binary(t), arguments...), ended: make(chan struct{})}
	p.Dir = folder
	p.Stdin = input
	p.Stdout = &p.output
	p.Stderr = &p.log
	must(t, p.Start())
	go func() {
		p.err = p.Wait()
		close(p.ended)
	}()
	return p
}

func (c cluster) runIn(t *testing.T, folder, input string, arguments ...string) *process {
	return start(t, folder, input, append(arguments, "--dir", c.Dir())...)
}

func (c cluster) run(t *testing.T, input string, arguments ...string) *process {
	return c.runIn(t, t.TempDir(), input, arguments...)
}

func (p *process) succeeded(t *testing.T, saying ...string) (output string) {
	t.Helper()
	return p.check(t, true, saying)
}

func (p *process) failed(t *testing.T, saying ...string) (output string) {
	t.Helper()
	return p.check(t, false, saying)
}

func (p *process) check(t *testing.T, succeeds bool, saying []string) (output string) {
	t.Helper()
	<-p.ended
	unsaid := slices.DeleteFunc(saying, func(words string) bool { return strings.Contains(p.log.String(), words) })
	if (p.err == nil) != succeeds || len(unsaid) > 0 {
		t.Fatalf("%v ended with %v, leaving %.80q unsaid:\n%.6000s", p.Args[1:], p.err, unsaid, p.log.String())
	}
	return p.output.String()
}

// killWhen fails unless the process is still at work when the condition holds.
func (p *process) killWhen(t *testing.T, holds func() bool) {
	t.Helper()
	await(t, "the moment to kill", func() bool {
		select {
		case <-p.ended:
			return true
		default:
			return holds()
		}
	})
	_ = p.Process.Kill()
	<-p.ended
	if p.ProcessState.Exited() {
		t.Fatalf("%v ended before it could be killed:\n%s", p.Args[1:], p.log.String())
	}
}

// startRedis starts a real Redis, or the program that REFERENCE_SERVER names, such as Valkey. The client that it returns
// needs no TLS. In the settings, PORT stands for the address's port.
func startRedis(t *testing.T, password string, settings ...string) (address string, server *redis.Client) {
	port := devtest.Ports(t, 2)
	folder, err := os.MkdirTemp("", "redis") // a test's own would be too long for a socket
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(folder) })
	socket := filepath.Join(folder, "s")
	arguments := []string{"--bind", "127.0.0.1", "--port", fmt.Sprint(port), "--cluster-port", fmt.Sprint(port + 1),
		"--unixsocket", socket, "--dir", folder, "--save", "", "--requirepass", password}
	for _, setting := range settings {
		arguments = append(arguments, strings.Replace(setting, "PORT", fmt.Sprint(port), 1))
	}
	program := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("REFERENCE_SERVER"), "redis-server"), arguments...)
	must(t, program.Start())
	t.Cleanup(func() { program.Wait() })
	await(t, "Redis to start", func() bool { return exists(socket) })
	server = redis.NewClient(&redis.Options{Network: "unix", Addr: socket, Password: password, Protocol: 2, ReadTimeout: -1})
	t.Cleanup(func() { server.Close() })
	return fmt.Sprint("127.0.0.1:", port), server
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func do(t *testing.T, server *redis.Client, words ...any) any {
	t.Helper()
	reply, err := server.Do(t.Context(), words...).Result()
	if err != nil && err != redis.Nil {
		t.Fatalf("%.60q: %v", words, err)
	}
	return reply
}

func expect(t *testing.T, server *redis.Client, want string, words ...any) {
	t.Helper()
	got := fmt.Sprint(do(t, server, words...))
	if got != want {
		t.Errorf("%q gives %.200q, want %.200q", words, got, want)
	}
}

// content describes all of a key but its deadline and its ids.
func content(t *testing.T, server *redis.Client, key string) string {
	ctx := t.Context()
	kind := do(t, server, "TYPE", key)
	var value any
	var err error
	switch kind {
	case "string":
		value, err = server.Get(ctx, key).Result()
	case "hash":
		value, err = server.HGetAll(ctx, key).Result()
	case "set":
		value, err = server.SMembersMap(ctx, key).Result()
	case "zset":
		var members []redis.Z
		members, err = server.ZRangeWithScores(ctx, key, 0, -1).Result()
		value = fmt.Sprint(members)
	case "stream":
		var entries []any
		for _, entry := range do(t, server, "XRANGE", key, "-", "+").([]any) {
			entries = append(entries, entry.([]any)[1])
		}
		value = entries
	}
	must(t, err)
	return fmt.Sprintf("%s %q", kind, value)
}

func expectCopies(t *testing.T, source, target *redis.Client) (count int) {
	t.Helper()
	keys := do(t, source, "KEYS", "*").([]any)
	for _, key := range keys {
		got := content(t, target, key.(string))
		want := content(t, source, key.(string))
		if got != want {
			t.Fatalf("%q has %.2000s, want %.2000s", key, got, want)
		}
	}
	return len(keys)
}

func expectLines(t *testing.T, got, want string) {
	t.Helper()
	gotLines := slices.Sorted(strings.Lines(got))
	wantLines := slices.Sorted(strings.Lines(want))
	if !slices.Equal(gotLines, wantLines) {
		t.Errorf("got %d lines:\n%.2000s\nwant %d:\n%.2000s",
			len(gotLines), strings.Join(gotLines, ""), len(wantLines), strings.Join(wantLines, ""))
	}
}
