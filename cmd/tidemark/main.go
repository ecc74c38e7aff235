// Command tidemark runs a node of a Tidemark cluster, and the tools around one.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/sys/terminal"
	"github.com/quayside/tidemark/internal/sys/tuning"
)

func main() {
	go tuning.AvoidInterrupts()
	root := &cobra.Command{
		Use:               "tidemark",
		Short:             "A replicated key-value store where each request picks its own guarantee",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
	}
	root.AddCommand(
		newDevCommand(),
		newDevNodeCommand(),
		newFaultCommand(),
		newVerifyCommand(),
		newBenchCommand(),
		newNodeCommand(),
		newInitCommand(),
		newStatusCommand(),
		newTopCommand(),
		newStrikeCommand(),
		newReleaseCommand(),
		newTrustDisksCommand(),
		newRollingRestartCommand(),
		newUpgradeCommand(),
		newAddCommand(),
		newDrainCommand(),
		newRemoveCommand(),
		newReplaceCommand(),
		newCertsCommand(),
		newTokenKeyCommand(),
		newUserCommand(),
		newReloadCommand(),
		newStrongOnlyCommand(),
		newFeedCommand(),
		newEraseCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newExportCommand(),
		newImportCommand(),
		newCompareCommand(),
		newVersionCommand(),
	)

	// The first signal asks a command to stop, and a second one ends it.
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals)
	if err := root.ExecuteContext(ctx); err != nil {
		if err != errLogged {
			fmt.Fprintln(terminal.Escaping{To: os.Stderr}, "tidemark:", err)
		}
		os.Exit(1)
	}
}
