package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/quayside/tidemark/internal/harness/bench"
	"github.com/quayside/tidemark/internal/harness/bench/report"
	"github.com/quayside/tidemark/internal/harness/dev"
)

// subject is the node that is measured.
const subject = "us-1"

// rig is a local cluster that holds the shop's data.
type rig struct {
	binary, profiles, keep   string
	items, port              int
	subjectCores, otherCores string

	folder  string
	cluster *dev.Cluster

	seed      uint64
	shards    int
	lanes     int
	dataFlags string
	// othersIn, unless empty, is a folder on another disk, for all nodes but the subject. It is only for one node in each region.
	othersIn string
}

func (r *rig) addFlags(flags *pflag.FlagSet, items int, subjectCores, otherCores string) {
	flags.StringVar(&r.binary, "binary", "bin/tidemark", "the program to measure")
	flags.IntVar(&r.items, "items", items, "items, and as many users; a million take 1.8 GB on each node")
	flags.IntVar(&r.port, "port", 17000, "the cluster's first port")
	flags.StringVar(&r.subjectCores, "cores", subjectCores, "the processors of "+subject+", as taskset names them")
	flags.StringVar(&r.otherCores, "other-cores", otherCores, "those of all other processes")
	flags.StringVar(&r.dataFlags, "data", "", "more `flags` for tidemark bench that shape the data")
	flags.Uint64Var(&r.seed, "seed", 7, "names and shapes the data")
	flags.IntVar(&r.shards, "shards", 0, "the cluster's shards (default two for each node of a region)")
	flags.IntVar(&r.lanes, "lanes", 0, "each node's lanes (default by its share of the cores)")
	flags.StringVar(&r.keep, "keep", "", "keep the cluster in this `folder`, so that it is loaded only once")
	flags.StringVar(&r.profiles, "profiles", "", "save CPU profiles of "+subject+" in this `folder`")
}

// launcher starts each node, whose name is its third argument, on the processors that a file beside it names.
// Another may name the command to start it with.
const launcher = `#!/bin/sh
here=$(dirname "$0")
[ -e "$here/$3.cores" ] || exec "$here/tidemark" "$@"
program=$(cat "$here/$3.program" 2>/dev/null || echo "$here/tidemark")
exec env -u GOMAXPROCS -u TIDEMARK_CORES taskset -c "$(cat "$here/$3.cores")" $program "$@"
`

// run starts a cluster, calls measure, and removes the cluster unless it is to be kept.
func (r *rig) run(ctx context.Context, nodesPerRegion int, measure func(context.Context) error) (err error) {
	r.binary, err = filepath.Abs(r.binary)
	if err != nil {
		return err
	}
	if r.keep == "" {
		r.folder, err = os.MkdirTemp("", "tidemark-large-")
		defer os.RemoveAll(r.folder)
	} else {
		r.folder = r.keep
		err = os.MkdirAll(r.folder, 0o700)
		os.Remove(r.path("tidemark"))
	}
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(r.watchRoom(ctx)) }()
	err = os.Symlink(r.binary, r.path("tidemark"))
	if err != nil {
		return err
	}
	err = os.WriteFile(r.path("launcher"), []byte(launcher), 0o700)
	if err != nil {
		return err
	}
	if r.othersIn != "" {
		others, err := r.placeOthers()
		defer os.RemoveAll(others)
		if err != nil {
			return err
		}
	}
	options := dev.Options{Binary: r.path("launcher"), Dir: r.path("data"), NodesPerRegion: nodesPerRegion, Port: r.port, Shards: r.shards, Lanes: r.lanes}
	r.cluster, err = dev.Start(ctx, options)
	if err != nil {
		return err
	}
	defer r.cluster.Stop()
	err = measure(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (r *rig) placeOthers() (folder string, err error) {
	folder, err = os.MkdirTemp(r.othersIn, "tidemark-large-")
	if err == nil {
		err = os.Mkdir(r.path("data"), 0o700)
	}
	for _, name := range []string{"eu-1", "ap-1"} {
		if err == nil {
			err = errors.Join(os.Mkdir(filepath.Join(folder, name), 0o700), os.Symlink(filepath.Join(folder, name), r.path("data/"+name)))
		}
	}
	return folder, err
}

func (r *rig) path(name string) string { return filepath.Join(r.folder, name) }

func (r *rig) watchRoom(ctx context.Context) (err error) {
	for err == nil && ctx.Err() == nil {
		err = checkRoom(r.folder, reserveBytes)
		sleep(ctx, time.Second)
	}
	return err
}

func (r *rig) node(name string) dev.Node {
	nodes, _ := r.cluster.Nodes() // without the list, what is asked of the node fails
	for _, each := range nodes {
		if each.Name == name {
			return each
		}
	}
	return dev.Node{}
}

// setCache and pin hold for the nodes that start from now on.
func (r *rig) setCache(mebibytes int) error {
	path := dev.ConfigPath(r.path("data"))
	settings, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	settings = regexp.MustCompile(`^cache_mib.*\n`).ReplaceAll(settings, nil)
	return os.WriteFile(path, fmt.Appendf(nil, "cache_mib = %d\n%s", mebibytes, settings), 0o600)
}

func (r *rig) pin(name, cores string) error {
	return os.WriteFile(r.path(name+".cores"), []byte(cores), 0o600)
}

// clearCores moves every running node off the subject's processors, where the subject will next start.
func (r *rig) clearCores() error {
	nodes, err := r.cluster.Nodes()
	if err != nil {
		return err
	}
	for _, each := range nodes {
		output, err := exec.Command("taskset", "-apc", r.otherCores, strconv.Itoa(each.PID)).CombinedOutput()
		if err != nil {
			return fmt.Errorf("taskset: %w: %s", err, output)
		}
	}
	return r.pin(subject, r.subjectCores)
}

// restart returns once the node is ready.
func (r *rig) restart(ctx context.Context, name string) error {
	for _, fault := range []string{"stop", "start"} {
		err := r.cluster.Fault(ctx, fault, name)
		if err != nil {
			return err
		}
	}
	for ctx.Err() == nil && r.get(name, "/readyz", io.Discard) != nil {
		sleep(ctx, 50*time.Millisecond)
	}
	return ctx.Err()
}

func (r *rig) get(name, path string, into io.Writer) error {
	response, err := http.Get("http://" + r.node(name).Debug + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s of %s: %s", path, name, response.Status)
	}
	_, err = io.Copy(into, response.Body)
	return err
}

func (r *rig) profile(label string, length time.Duration) {
	if r.profiles == "" {
		return
	}
	var content bytes.Buffer
	err := r.get(subject, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()), &content)
	if err == nil {
		err = os.WriteFile(filepath.Join(r.profiles, label+".pprof"), content.Bytes(), 0o644)
	}
	if err != nil {
		fmt.Println("no profile:", err)
	}
}

func (r *rig) benchWords(flags string) []string {
	flags += fmt.Sprintf(" --seed %d --items %d --users %[2]d %s", r.seed, r.items, r.dataFlags)
	words := strings.Fields("bench " + flags)
	if strings.Contains(flags, "--addresses") {
		return words
	}
	return append(words, "--dir", r.cluster.Dir())
}

func (r *rig) loadUnlessKept(ctx context.Context) error {
	_, err := os.Stat(r.path("loaded"))
	if err == nil {
		return nil
	}
	err = r.load(ctx)
	if err != nil {
		return err
	}
	return os.WriteFile(r.path("loaded"), nil, 0o600)
}

func (r *rig) runLoader(ctx context.Context, flags string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, r.binary, r.benchWords("--load-only "+flags)...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("loading: %w: %s", err, output[max(0, len(output)-1000):])
	}
	return output, nil
}

// loadAtSubject is for others whose disk is faster. If they took writes too, they would have to keep a long backlog.
func (r *rig) loadAtSubject(ctx context.Context) error {
	const generators = 2 // a single one would load in every region
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for number := range generators {
		group.Go(func() error {
			_, err := r.runLoader(ctx, fmt.Sprintf("--regions us --generators %d --generator %d", generators, number))
			return err
		})
	}
	err := group.Wait()
	fmt.Printf("loaded %.0f MiB in %.0f s\n", r.storedMiB(subject), time.Since(began).Seconds())
	return err
}

func (r *rig) load(ctx context.Context) error {
	output, err := r.runLoader(ctx, "")
	if err != nil {
		return err
	}
	marks := [][2]int{{0, 0}}
	for line := range strings.Lines(string(output)) {
		var second, writes int
		_, err := fmt.Sscanf(line, "%ds loaded %d", &second, &writes)
		if err == nil {
			marks = append(marks, [2]int{second, writes})
		}
	}
	rate := func(fromQuarter, toQuarter int) int {
		from, to := marks[(len(marks)-1)*fromQuarter/4], marks[(len(marks)-1)*toQuarter/4]
		return (to[1] - from[1]) / max(1, to[0]-from[0])
	}
	fmt.Println("loaded", rate(0, 4), "writes/s; by quarter:", rate(0, 1), rate(1, 2), rate(2, 3), rate(3, 4))
	return nil
}

// offer runs the generator, and fails if any answer was wrong.
func (r *rig) offer(ctx context.Context, flags string) (*report.Report, error) {
	words := append([]string{"-c", r.otherCores, r.binary}, r.benchWords(flags+" --skip-load --skip-books --json")...)
	var complaints bytes.Buffer
	command := exec.CommandContext(ctx, "taskset", words...)
	command.Stderr = &complaints
	output, err := command.Output()
	var result bench.Result
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		return nil, fmt.Errorf("bench %s: %w: %s", flags, err, &complaints)
	}
	if result.WrongAnswers() > 0 {
		return nil, fmt.Errorf("wrong answers: %v", result.Reports[0].Wrong)
	}
	return result.Reports[0], nil
}

// weakLatencies gives p50/p99 in milliseconds, and how many of the run's slices broke the limit for p99.
func weakLatencies(outcome *report.Report) string {
	var text string
	broken := map[float64]bool{}
	for _, row := range outcome.Rows {
		if !strings.HasPrefix(row.Name, "causal") && !strings.HasPrefix(row.Name, "eventual") {
			continue
		}
		if strings.HasPrefix(row.Name, "causal") {
			text += fmt.Sprintf("%s %.1f/%.1f, ", row.Name, row.P50, row.P99)
		}
		for _, point := range outcome.Timeline {
			if point.Second >= 0 && point.Second < outcome.Seconds && point.Latency[row.Name].P99 > row.Limit {
				broken[point.Second] = true
			}
		}
	}
	text += fmt.Sprintf("held %v, slow slices %d, failed %d", outcome.Held, len(broken), outcome.Failed)
	if outcome.Failed > 0 {
		text += fmt.Sprintf(" %v", outcome.Failures)
	}
	return text
}

func (r *rig) tables(name string) []string {
	var paths []string
	filepath.WalkDir(filepath.Join(r.node(name).Data, "stores/state"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasSuffix(path, ".log") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (r *rig) storedMiB(name string) (total float64) {
	for _, path := range r.tables(name) {
		info, err := os.Stat(path)
		if err == nil { // or a compaction has just removed it
			total += float64(info.Size()) / mebibyte
		}
	}
	return total
}
