package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/ops/top"
	"github.com/quayside/tidemark/internal/sys/terminal"
)

func newTopCommand() *cobra.Command {
	var cluster clusterFlags
	var once, asJSON bool
	var rows int
	command := &cobra.Command{
		Use:   "top [ADDRESS]",
		Short: "Show the hottest keys and shards, and where slow requests spent their time",
		Long: `Show the whole cluster's hottest keys and shards over the last ten seconds, and its
slowest requests with where their time went. It needs an admin. In a terminal it
refreshes until Ctrl-C; otherwise it prints once. A node that does not answer is
named and left out. docs/monitoring.md explains the figures.`,
		Args: cluster.addressArgument,
		RunE: func(command *cobra.Command, _ []string) error {
			if rows < 1 {
				return errors.New("--rows must be at least 1")
			}
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			view := top.Merge(top.Survey(command.Context(), members))
			switch {
			case view.Nodes == 0 && len(view.Missing) > 0:
				return fmt.Errorf("no node gave its figures; %s: %s", view.Missing[0].Node, view.Missing[0].Why)
			case asJSON:
				encoder := json.NewEncoder(terminal.Escaping{To: command.OutOrStdout()})
				encoder.SetIndent("", "  ")
				return encoder.Encode(view.Cut(rows))
			case once || !term.IsTerminal(int(os.Stdout.Fd())):
				_, err = fmt.Fprint(command.OutOrStdout(), view.Cut(rows))
				return err
			}
			return watchTop(command.Context(), members, view, rows)
		},
	}
	cluster.addTo(command)
	command.Flags().IntVar(&rows, "rows", 10, "most rows in each list")
	// --once and --json are for scripts and reports; there is no gain to measure. They are off because people watch
	// the tables. See journal/top.md.
	command.Flags().BoolVar(&once, "once", false, "print once, even in a terminal")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON once, with whole keys and every stage")
	return command
}

// watchTop redraws the terminal until ctx ends.
func watchTop(ctx context.Context, members []admin.Member, view top.View, rows int) error {
	// Lines that wrapped would push the first off the screen.
	const clearScreen, wrapOff, wrapOn = "\x1b[H\x1b[J", "\x1b[?7l", "\x1b[?7h"
	ticks := time.Tick(2 * time.Second)
	for ctx.Err() == nil {
		fitting := rows
		_, height, err := term.GetSize(int(os.Stdout.Fd()))
		if err == nil && height > 0 {
			fitting = min(rows, max((height-1-top.OtherLines)/3, 1))
		}
		_, err = fmt.Print(clearScreen + wrapOff + view.Cut(fitting).String() + wrapOn)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticks:
			view = top.Merge(top.Survey(ctx, members))
		}
	}
	return nil
}
