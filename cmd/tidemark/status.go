package main

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/admin"
	"github.com/quayside/tidemark/internal/sys/terminal"
)

func newStatusCommand() *cobra.Command {
	var cluster clusterFlags
	var asJSON bool
	command := &cobra.Command{
		Use:   "status [ADDRESS]",
		Short: "Show nodes, leaders, lag between regions, and anything blocked",
		Long: `Show nodes, leaders, lag between regions, and anything blocked. The exit status
is 0 only if the cluster is healthy. A warning does not count against that.`,
		Args: cluster.addressArgument,
		RunE: func(command *cobra.Command, _ []string) error {
			members, err := cluster.members(command.Context())
			if err != nil {
				return err
			}
			overview := admin.Summarize(admin.Survey(command.Context(), members))
			if asJSON {
				encoder := json.NewEncoder(terminal.Escaping{To: command.OutOrStdout()})
				encoder.SetIndent("", "  ")
				err = encoder.Encode(overview)
			} else {
				err = overview.Print(command.OutOrStdout())
			}
			switch {
			case err != nil:
				return err
			case overview.Answered() == 0 && !slices.ContainsFunc(overview.Nodes, isRunning):
				return errors.New("no node answered; is the cluster running?")
			case !overview.Healthy:
				return errors.New("the cluster is not healthy")
			}
			return nil
		},
	}
	cluster.addTo(command)
	// --json gives programs each node's full report; there is no gain to measure. It is off because people read the table.
	// Turn it on in scripts. It has no journal entry of its own; journal/seeing.md is about the reports.
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON, with each node's full report")
	return command
}

func isRunning(answer admin.Answer) bool { return answer.Running }
