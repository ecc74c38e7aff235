package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/verify"
	"github.com/quayside/tidemark/internal/harness/verify/check"
	"github.com/quayside/tidemark/internal/harness/verify/faults"
	"github.com/quayside/tidemark/internal/harness/verify/history"
	"github.com/quayside/tidemark/internal/security/login"
)

type verifyOptions struct {
	cluster    dev.Options
	plan       faults.Plan
	scenarios  []string
	roundTrips roundTripFlag
	addresses  []string
	clients    int
	recheck    string
	json       bool
}

// verifyResult is what --json prints.
type verifyResult struct {
	check.Report
	Seed  uint64 `json:"seed,omitempty"`
	Dir   string `json:"dir,omitempty"` // holds the history and the nodes' logs, if they were kept
	Error string `json:"error,omitempty"`
}

const historyFile = "history.jsonl"

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the levels' promises on real processes, under load and faults",
		Long: `Start a local cluster, break it while clients use all three levels, record what
they sent and got, and check the record against what each level promises. It exits
with an error unless everything passed, and then keeps the record and the
nodes' logs.

With --addresses it causes no faults, but records a cluster that someone else is
breaking, for --duration or until interrupted. Their faults must be over by then.
Availability and timeouts are not judged. Its keys start with "verify-", and stay.

Scenarios:
` + faults.Usage(),
		Example: `  tidemark verify --scenario all --rtt 80,120,160
  tidemark verify --scenario cut --spell 10m --clients 24
  tidemark verify --recheck DIR/history.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				options.plan.Seed = uint64(rand.Uint32())
			}
			if command.Flags().Changed("scenario") && !command.Flags().Changed("duration") {
				options.plan.Duration = 0
			}
			if options.recheck != "" {
				return options.checkSaved(command.OutOrStdout())
			}
			if err := options.complete(command.ErrOrStderr()); err != nil {
				return err
			}
			return options.run(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.scenarios, "scenario", []string{"random"}, "scenarios to run in turn; once each unless --duration is given")
	flags.DurationVar(&options.plan.Duration, "duration", time.Minute, "start no new scenario after this long")
	flags.DurationVar(&options.plan.Spell, "spell", 6*time.Second, "how long each cut, lag, skew or outage lasts")
	flags.Uint64Var(&options.plan.Seed, "seed", 0, "picks the faults and the requests, though not their timing (default random)")
	flags.IntVar(&options.clients, "clients", 48, "clients, each with one request in flight")
	flags.IntVar(&options.cluster.NodesPerRegion, "nodes", 3, "nodes in each region, at least 3")
	flags.IntVar(&options.cluster.Port, "port", 9000, "first port of the cluster; all others are within the next 999")
	options.roundTrips.addTo(command, "round trips us-eu, eu-ap and us-ap")
	flags.StringVar(&options.cluster.Dir, "dir", "", "folder for the record, data and logs, which is kept (default a temporary one)")
	flags.StringSliceVar(&options.addresses, "addresses", nil, "client addresses of all the nodes of a running cluster")
	flags.StringVar(&options.recheck, "recheck", "", "check the record in this `file` again, and run nothing")
	// --json gives programs the verdict; there is no gain to measure. It is off because people read the report. Turn it on
	// in scripts. It has no journal entry of its own; journal/verify-checks.md is about the checks.
	flags.BoolVar(&options.json, "json", false, "print the result as JSON")
	// --secure puts TLS and logins under the faults too; what that finds was not measured. It is off because the promises
	// are the same without them, and they cost CPU. Turn it on after a change to either. See journal/security.md.
	flags.BoolVar(&options.cluster.Secure, "secure", false, "run the cluster with TLS and a password")
	addLoginFlags(command, noLogin)
	command.MarkFlagsMutuallyExclusive("scenario", "addresses", "recheck")
	return command
}

func (o *verifyOptions) complete(progress io.Writer) (err error) {
	if err := o.roundTrips.applyTo(&o.cluster); err != nil {
		return err
	}
	switch {
	case o.cluster.NodesPerRegion < 3:
		return errors.New("the promises need at least 3 nodes in each region")
	case o.clients < 3:
		return errors.New("--clients must be at least 3, one for each region")
	}
	o.plan.Logf = func(format string, arguments ...any) { fmt.Fprintf(progress, format+"\n", arguments...) }
	o.plan.Scenarios, err = faults.Find(o.scenarios)
	return err
}

func (o *verifyOptions) run(ctx context.Context, output io.Writer) (err error) {
	temporary := o.cluster.Dir == ""
	if temporary {
		o.cluster.Dir, err = os.MkdirTemp("", "tidemark-verify-")
	} else {
		err = os.MkdirAll(o.cluster.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	o.plan.Logf("seed %d, in %s", o.plan.Seed, o.cluster.Dir)
	record, err := o.record(ctx)
	if record == nil {
		return err
	}
	o.plan.Logf("checking %d operations", len(record.Operations))
	result := verifyResult{Report: check.Check(record), Seed: o.plan.Seed, Dir: o.cluster.Dir}
	if temporary && err == nil && result.Verdict == check.Passed {
		result.Dir, err = "", os.RemoveAll(o.cluster.Dir)
	} else {
		err = errors.Join(err, saveHistory(record, filepath.Join(o.cluster.Dir, historyFile)))
	}
	return o.print(output, result, err)
}

func (o *verifyOptions) record(ctx context.Context) (*history.History, error) {
	if len(o.addresses) > 0 {
		o.plan.Logf("recording for %v", o.plan.Duration)
		return verify.Watch(ctx, o.addresses, o.clients, o.plan.Seed, o.plan.Duration)
	}
	cluster, err := dev.Start(ctx, o.cluster)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	entry, err := cluster.Login()
	if err != nil {
		return nil, err
	}
	return verify.Break(login.With(ctx, entry), cluster, o.clients, o.plan)
}

func saveHistory(record *history.History, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(record.Save(file), file.Close())
}

func (o *verifyOptions) checkSaved(output io.Writer) error {
	file, err := os.Open(o.recheck)
	if err != nil {
		return err
	}
	defer file.Close()
	record, err := history.Load(file)
	if err != nil {
		return fmt.Errorf("%s: %w", o.recheck, err)
	}
	return o.print(output, verifyResult{Report: check.Check(record)}, nil)
}

// print gives the result, and returns an error unless the run was finished and passed.
func (o *verifyOptions) print(output io.Writer, result verifyResult, unfinished error) error {
	if unfinished != nil {
		result.Error = unfinished.Error()
		if result.Verdict == check.Passed {
			result.Verdict = check.Undecided
		}
	}
	if o.json {
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(result); err != nil {
			return err
		}
	} else {
		fmt.Fprintln(output, result.Report)
		if result.Dir != "" {
			fmt.Fprintf(output, "%s holds %s and any logs\n", result.Dir, historyFile)
		}
	}
	switch {
	case unfinished != nil:
		return fmt.Errorf("the run was not finished: %w", unfinished)
	case result.Verdict == check.Failed:
		return errors.New("a promise was broken")
	case result.Verdict == check.Undecided:
		return errors.New("not every promise could be checked")
	}
	return nil
}
