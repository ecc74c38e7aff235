package main

import (
	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/harness/dev"
)

func newFaultCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "fault [--dir DIR] FAULT",
		Short: "Break or mend a cluster that `tidemark dev` is running",
		Long:  "Break or mend a cluster that `tidemark dev` is running. Faults may overlap.\n\n" + dev.FaultUsage,
		RunE: func(command *cobra.Command, words []string) error {
			if last := len(words) - 2; last >= 0 && words[last] == "--dir" {
				dir, words = words[last+1], words[:last]
			}
			cluster, err := dev.Open(dir)
			if err != nil {
				return err
			}
			return cluster.Fault(command.Context(), words...)
		},
		DisableFlagsInUseLine: true,
	}
	command.Flags().StringVar(&dir, "dir", defaultDevDir, "the cluster's folder")
	command.Flags().SetInterspersed(false) // or -500ms would be read as flags
	return command
}
