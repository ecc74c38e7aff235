package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/exporter"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/sys/terminal"
)

// standardStream is the file name that stands for standard input or output.
const standardStream = "-"

const progressInterval = 2 * time.Second

// incompleteLine is no JSON, so that whatever reads a failed export from a pipe fails too.
const incompleteLine = "the export failed here, and is incomplete"

var errNotCarried = errors.New(`"not carried"`)

func newExportCommand() *cobra.Command {
	var flags clusterFlags
	var export exporter.Export
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write every key as a line of JSON, to a new file or standard output",
		Long: `Write every key as a line of JSON, to a new file or standard output:

  {"key":"visits","type":"string","deadline":1893456000000,"value":"7"}
  {"key":"cart:7","type":"hash","value":[["hat","1"]]}
  {"key":"chat:7","type":"stream","value":[{"id":"1-0","fields":["says","hi"]}]}

Bytes that are not UTF-8 are given as {"base64":"..."}, and a deadline is in
milliseconds from 1970. Each key is whole, with every write that was acknowledged
before the export began. But keys are read at different moments: for a consistent
copy, use backup. Reservations are left out; a key that has open ones is named,
and the command then fails. It needs the admin right.

FILE appears once it is whole. After an interruption, the same command goes on,
or starts again if the cluster has taken writes since.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			toOutput := len(arguments) == 0 || arguments[0] == standardStream
			defer func() {
				if toOutput && err != nil && !errors.Is(err, errNotCarried) {
					fmt.Fprintln(command.OutOrStdout(), incompleteLine)
				}
			}()
			export.Cluster, err = openForBackup(command, &flags)
			if err != nil {
				return err
			}
			export.Report = newReport(command)
			describe := func() string { return fmt.Sprintf("exported %d keys", export.Report.Carried.Load()) }
			return withProgress(export.Report, describe, func() error {
				if toOutput {
					return export.ToWriter(command.Context(), command.OutOrStdout())
				}
				return export.ToFile(command.Context(), arguments[0])
			})
		},
	}
	flags.addTo(command)
	addPrefixFlag(command, &export.Selection)
	command.Flags().StringVar(&export.Options.Region, "region", "", "the region to read from (default the first)")
	command.Flags().StringVar(&export.Options.Without, "without", "",
		"go on without this region, and without its latest causal and eventual writes")
	return command
}

func addPrefixFlag(command *cobra.Command, selection *record.Selection) {
	command.Flags().StringArrayVar((*[]string)(selection), "prefix", nil,
		"take only the keys that start with this `text`; may be repeated")
}

func newReport(command *cobra.Command) *record.Report {
	return &record.Report{Log: log.New(terminal.Escaping{To: command.ErrOrStderr()}, "", log.Ltime).Printf}
}

// withProgress describes an export or import while it runs, and at its end. It fails if anything was not carried.
func withProgress(report *record.Report, describe func() string, work func() error) error {
	began := time.Now()
	working, stop := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for {
			select {
			case <-working.Done():
				return
			case <-time.After(progressInterval):
				report.Log("so far, %s", describe())
			}
		}
	})
	err := work()
	stop()
	showing.Wait()
	if err != nil {
		return err
	}
	report.Log("in %.1f s, %s", time.Since(began).Seconds(), describe())
	if report.Named.Load() > 0 {
		return fmt.Errorf(`all is done but for what is marked %w above (%d in all)`, errNotCarried, report.Named.Load())
	}
	return nil
}
