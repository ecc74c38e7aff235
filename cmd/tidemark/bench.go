package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quayside/tidemark/internal/harness/bench"
	"github.com/quayside/tidemark/internal/harness/bench/shop"
	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/model/hlc"
	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/security/login"
)

// benchFlags holds the flags of bench and of bench merge.
type benchFlags struct {
	options               bench.Options
	regions, flashRegions []string
	startAt               int64
	asJSON                bool

	// A given cluster is named by one of these.
	dir, anyNode string
	addresses    []string
	// Otherwise bench starts this one.
	own        dev.Options
	roundTrips roundTripFlag
}

func newBenchCommand() *cobra.Command {
	flags := &benchFlags{options: bench.DefaultOptions()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer a marketplace's traffic at a fixed rate, check every answer, and say whether the rate held",
		Long: `Load fresh data, offer the shop workload at a fixed rate, check every answer, and
say whether the rate held. With no --dir, --cluster or --addresses, run against a
temporary cluster on this machine. docs/performance.md explains the traffic and limits.

The exit status is not zero if an answer was wrong.`,
		Example: `  tidemark bench --rate 50000 --duration 1m
  tidemark bench --dir data --search
  tidemark bench --flash 5000 --flash-regions us,eu --json > flash.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	command.Flags().SortFlags = false
	flags.addRunFlags(command.Flags())
	flags.addShopFlags(command.Flags())
	flags.addTargetFlags(command)
	command.Flags().IntVar(&flags.own.NodesPerRegion, "nodes", 3, "nodes in each region of a temporary cluster")
	command.Flags().IntVar(&flags.own.Port, "port", 17000, "first port of a temporary cluster")
	flags.roundTrips.addTo(command, "round trips of a temporary cluster")

	merge := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Join the JSON results of generators that shared a run, and audit their counts and stock",
		Args:  cobra.MinimumNArgs(2),
		RunE:  flags.merge,
	}
	flags.addTargetFlags(merge)
	command.AddCommand(merge)
	return command
}

func (f *benchFlags) addRunFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.Float64Var(&o.Rate, "rate", o.Rate, "requests a second from this generator")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "how long to measure")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "how long to run before measuring")
	flags.DurationVar(&o.Settle, "settle", o.Settle, "how long the regions get to agree on all counts afterwards")
	flags.DurationVar(&o.Interval, "interval", o.Interval, "length of a point in the JSON timeline")
	// --search finds the cluster's capacity without trying rates by hand; that gain was not measured. It is off because it
	// takes many runs, and overloads the cluster. Turn it on to size a cluster that serves nobody. It has no journal entry
	// of its own; journal/load-generator.md is about the generator, as it is for the next two.
	flags.BoolVar(&o.Search, "search", false, "find the highest rate that holds, to 5%, starting at --rate")
	// --load-only and --skip-load let many runs or generators share one loading of the data; the time saved was not
	// measured. They are off so that one command is a whole run. Turn on the first once, and the second, with the same
	// --seed, for each run after it.
	flags.BoolVar(&o.LoadOnly, "load-only", false, "load the data and stop")
	flags.BoolVar(&o.SkipLoad, "skip-load", false, "use the data that was loaded with this --seed")
	// --skip-books is for data that does not fit in memory, where reading every count first takes minutes and replaces
	// what the caches hold. It is off because it gives up the audit. --visit-pages sets how often a cart or thread is cold.
	flags.BoolVar(&o.Shop.SkipBooks, "skip-books", false, "neither read the counts and stock first, nor audit them afterwards")
	// --untouched keeps the audit without that reading. It is off because the audit finds false losses if it is untrue.
	// --read-back is off because it takes time and memory. Turn both on for a long run with faults (journal/where-the-time-goes.md).
	flags.BoolVar(&o.Shop.Untouched, "untouched", false, "with --skip-load: no run has written to the data, so do not read the counts first")
	flags.BoolVar(&o.Shop.ReadBack, "read-back", false, "afterwards, look for every acknowledged write in every region")
	flags.Float64Var(&o.Shop.VisitPages, "visit-pages", o.Shop.VisitPages, "mean number of pages after which a shopper leaves")
	flags.IntVar(&o.Shop.Generators, "generators", 1, "how many generators share this run, or this loading")
	flags.IntVar(&o.Shop.Generator, "generator", 0, "which of them this is, from 0")
	flags.Int64Var(&f.startAt, "start-at", 0, "begin the warm-up at this Unix time, in `seconds`")
	// --route-by-shard saves the hop from a node that lacks the shard to one that has it; that gain was not measured. It
	// is off because most Redis clients do not route, and with three nodes a region each has every shard. Turn it on for a
	// larger cluster, as journal/scale-runs.md does. It has no journal entry of its own; see journal/load-generator.md.
	flags.BoolVar(&o.RouteByShard, "route-by-shard", false, "send each request to the node that CLUSTER SLOTS names, not to any")
	flags.IntVar(&o.Connections, "connections", o.Connections, "connections from a thread to a node for reads, and as many for writes")
	// --rotate gains nothing, and is off because it costs the generator more. Turn it on to see what thousands of connections cost a node.
	flags.BoolVar(&o.Rotate, "rotate", false, "open all those connections and use them in turn, even if some are idle")
	flags.DurationVar(&o.Tick, "tick", o.Tick, "how often a thread reads and writes its connections")
	flags.Float64Var(&o.Shop.WorkerRate, "thread-rate", o.Shop.WorkerRate, "most requests a second for one thread")
}

func (f *benchFlags) addShopFlags(flags *pflag.FlagSet) {
	o := &f.options.Shop
	flags.Uint64Var(&o.Seed, "seed", 0, "names and shapes the data (default random)")
	flags.IntVar(&o.Items, "items", o.Items, "items, each with a listing, a price, a view count and stock")
	flags.IntVar(&o.Users, "users", o.Users, "users, each with a cart and a thread")
	flags.IntVar(&o.CartLines, "cart-lines", o.CartLines, "about how many lines a cart starts with")
	flags.IntVar(&o.ThreadEntries, "thread-entries", o.ThreadEntries, "how many messages a thread starts with")
	flags.Var(&o.Listing, "listing-bytes", "size of a listing")
	flags.Var(&o.Message, "message-bytes", "size of a message")
	flags.Var(&o.Hold, "hold-bytes", "size of a payment hold")
	flags.Var(&o.Line, "line-bytes", "size of a price or a cart line")
	// --outsize gains nothing, and is off so that the standard workload stays comparable between releases. Turn it on to see
	// what a long tail of sizes costs. See journal/load-generator.md.
	flags.Float64Var(&o.OutsizePercent, "outsize", 0, "make this `percent` of listings, carts and threads 8 to 64 times their usual size")
	flags.Float64Var(&o.Zipf, "zipf", o.Zipf, "skew of the items' popularity; 0 is even")
	flags.DurationVar(&o.HotSpotPeriod, "move-hot-spot", 0, "make other items the popular ones this often")
	flags.Var(o.Mix, "mix", "change shares of requests; start with all=0 to drop the rest")
	flags.Float64Var(&o.StrongPercent, "strong", 0, "make weaker requests strong until this `percent` of all are")
	// --causal-as-eventual shows what causality costs: 4, 0 and 5% of the operations per CPU-second, at 400,000 a second
	// (docs/performance.md). It is off because no order is then checked. Turn it on only for that comparison. It has no
	// journal entry of its own; see journal/load-generator.md.
	flags.BoolVar(&o.CausalAsEventual, "causal-as-eventual", false, "send causal requests as eventual ones, and check no order")
	flags.BoolVar(&o.Once, "once", false, "give every write a ONCE id, as the client libraries do")
	flags.StringSliceVar(&f.regions, "regions", nil, "regions that send, each as `NAME[=WEIGHT]` (default all, weighing 45, 35 and 20)")
	flags.Float64Var(&o.FlashRate, "flash", 0, "add this many strong purchases a second of one item")
	flags.StringSliceVar(&f.flashRegions, "flash-regions", nil, "regions that the purchases come from, as `NAME[=WEIGHT]` (default --regions)")
	// --reserve measures reservations, and gains nothing. It is off so that the standard workload stays comparable
	// between releases. Turn it on to see what they cost. See journal/reservations.md.
	flags.DurationVar(&o.Reserve, "reserve", 0,
		"check out by RESERVE and CONFIRM; the flash sale's buyers reserve for this long, and walk away")
	// --features is off for the same reason, and gains nothing either. It has no journal entry of its own.
	flags.Float64Var(&o.Features, "features", 0,
		"give this `percent` of requests to expiry, reservations, XFOLLOW, FRESH, MGET and sets, and time each")
	flags.Int64Var(&o.FlashStock, "flash-stock", o.FlashStock, "stock of that item")
	flags.Float64Var(&o.HotCountRate, "hot-count", 0, "add this many eventual increments a second of one count")
	flags.Float64Var(&o.Rush.Speed, "rush", 0, "for a while, write this many times as fast and leave out plain reads")
	flags.DurationVar(&o.Rush.From, "rush-from", 0, "when that begins, counted from the start of the warm-up")
	flags.DurationVar(&o.Rush.Until, "rush-until", 0, "when it ends")
	flags.Float64Var(&o.Surge.Speed, "surge", 0, "for a while, send this many times the rate, which may be less than 1")
	flags.DurationVar(&o.Surge.From, "surge-from", 0, "when that begins, counted from the start of the warm-up")
	flags.DurationVar(&o.Surge.Until, "surge-until", 0, "when it ends")
}

func (f *benchFlags) addTargetFlags(command *cobra.Command) {
	flags := command.Flags()
	// --json adds a timeline and histograms, which bench merge needs; there is no gain to measure. It is off because
	// people read the tables. Turn it on for scripts and for several generators. It has no journal entry of its own; see
	// journal/load-generator.md.
	flags.BoolVar(&f.asJSON, "json", false, "print the result as JSON, with a timeline and histograms")
	flags.StringVar(&f.dir, "dir", "", "use the cluster that tidemark dev is running in this folder")
	flags.StringVar(&f.anyNode, "cluster", "", "use every node of the cluster that has a node at this `address`")
	flags.StringArrayVar(&f.addresses, "addresses", nil, "use these nodes, as `REGION=HOST:PORT,...`; once for each region")
	command.MarkFlagsMutuallyExclusive("dir", "cluster", "addresses")
	addLoginFlags(command, func() (login.Login, error) { return localLogin(f.dir) })
}

func (f *benchFlags) namesCluster() bool { return f.dir != "" || f.anyNode != "" || f.addresses != nil }

func (f *benchFlags) run(command *cobra.Command) error {
	options, temporary := &f.options, !f.namesCluster()
	if f.startAt != 0 {
		options.StartAt = time.Unix(f.startAt, 0)
	}
	if err := options.Validate(); err != nil {
		return err
	}
	seeded := command.Flags().Changed("seed")
	if options.SkipLoad && !seeded || temporary && (options.SkipLoad || options.LoadOnly) {
		return errors.New("data is kept only in a given cluster (--dir, --cluster or --addresses), and found again by its --seed")
	}
	if !seeded {
		options.Shop.Seed = rand.Uint64N(1e9)
	}
	if temporary {
		stop, err := f.startOwnCluster(command)
		if err != nil {
			return err
		}
		defer stop()
	}
	target, err := f.target(command.Context())
	if err != nil {
		return err
	}
	if options.Shop.Shares, err = regionShares(f.regions, target, shop.DefaultOptions().Shares); err != nil {
		return err
	}
	if options.Shop.FlashShares, err = regionShares(f.flashRegions, target, options.Shop.Shares); err != nil {
		return err
	}
	result, err := bench.Run(command.Context(), target, *options, command.ErrOrStderr(), f.tables(command))
	if err != nil {
		return err
	}
	return f.finish(command, result)
}

func (f *benchFlags) merge(command *cobra.Command, paths []string) error {
	parts := make([]*bench.Result, len(paths))
	for index, path := range paths {
		parts[index] = &bench.Result{}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, parts[index]); err != nil {
			return fmt.Errorf("%s is not the output of bench --json: %w", path, err)
		}
	}
	var target bench.Target
	if f.namesCluster() {
		var err error
		if target, err = f.target(command.Context()); err != nil {
			return err
		}
	}
	result, err := bench.Merge(command.Context(), target, parts, command.ErrOrStderr())
	if err != nil {
		return err
	}
	result.Reports[0].Print(f.tables(command))
	return f.finish(command, result)
}

// tables returns where the text goes, which leaves standard output to the JSON if there is any.
func (f *benchFlags) tables(command *cobra.Command) io.Writer {
	if f.asJSON {
		return command.ErrOrStderr()
	}
	return command.OutOrStdout()
}

func (f *benchFlags) finish(command *cobra.Command, result *bench.Result) error {
	if f.asJSON {
		if err := json.NewEncoder(command.OutOrStdout()).Encode(result); err != nil {
			return err
		}
	}
	if count := result.WrongAnswers(); count > 0 {
		return fmt.Errorf("%d wrong answers void this run", count)
	}
	return nil
}

// startOwnCluster starts a cluster in a temporary folder, and points --dir at it.
func (f *benchFlags) startOwnCluster(command *cobra.Command) (stop func(), err error) {
	if err := f.roundTrips.applyTo(&f.own); err != nil {
		return nil, err
	}
	if f.dir, err = os.MkdirTemp("", "tidemark-bench-"); err != nil {
		return nil, err
	}
	f.own.Dir, f.own.Log = f.dir, command.ErrOrStderr()
	fmt.Fprintf(f.own.Log, "Starting a cluster in %s.\n", f.dir)
	cluster, err := dev.Start(command.Context(), f.own)
	if err != nil {
		os.RemoveAll(f.dir)
		return nil, err
	}
	return func() { cluster.Stop(); os.RemoveAll(f.dir) }, nil
}

func (f *benchFlags) target(ctx context.Context) (bench.Target, error) {
	if f.dir != "" {
		return localTarget(f.dir)
	}
	if f.anyNode != "" {
		members, err := admin.Members(ctx, f.anyNode)
		if err != nil {
			return bench.Target{}, err
		}
		return bench.NewTarget(members)
	}
	var members []admin.Member
	for _, list := range f.addresses {
		region, addresses, found := strings.Cut(list, "=")
		if !found {
			return bench.Target{}, fmt.Errorf("--addresses takes REGION=HOST:PORT,... and not %q", list)
		}
		for address := range strings.SplitSeq(addresses, ",") {
			members = append(members, admin.Member{Name: address, Region: region, Address: address})
		}
	}
	return bench.NewTarget(members)
}

func localTarget(dir string) (bench.Target, error) {
	handle, err := dev.Open(dir)
	if err != nil {
		return bench.Target{}, err
	}
	members, err := handle.Members()
	if err != nil {
		return bench.Target{}, err
	}
	target, err := bench.NewTarget(members)
	target.Processes = func() map[string]int {
		pids := map[string]int{}
		nodes, _ := handle.Nodes() // with none, the nodes are asked instead
		for _, node := range nodes {
			pids[node.Name] = node.PID
		}
		return pids
	}
	return target, err
}

// regionShares reads a list of NAME[=WEIGHT]. A bare name keeps its standard weight.
func regionShares(list []string, target bench.Target, ifEmpty [hlc.Regions]float64) (shares [hlc.Regions]float64, err error) {
	if len(list) == 0 {
		return ifEmpty, nil
	}
	for _, entry := range list {
		name, weight, weighted := strings.Cut(entry, "=")
		region := slices.Index(target.Regions[:], name)
		if region < 0 {
			return shares, fmt.Errorf("there is no region %q among %v", name, target.Regions)
		}
		shares[region] = shop.DefaultOptions().Shares[region]
		if weighted {
			if shares[region], err = strconv.ParseFloat(weight, 64); err != nil || shares[region] < 0 {
				return shares, fmt.Errorf("%q is not a weight", weight)
			}
		}
	}
	return shares, nil
}
