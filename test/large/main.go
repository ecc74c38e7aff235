// Command large measures nodes whose data is far larger than their memory. scripts/benchmarks runs it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	mebibyte = 1 << 20
	// reserveBytes is how much of the disk every run leaves free.
	reserveBytes = 12e9
)

func main() {
	root := &cobra.Command{Use: "large", Short: "Measure nodes with much data", SilenceUsage: true}
	root.AddCommand(growCommand(), serveCommand(), replaceCommand(), backupCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// sleep returns early if ctx ends.
func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// checkRoom keeps a run from filling a disk that others use.
func checkRoom(folder string, leastFreeBytes float64) error {
	var usage syscall.Statfs_t
	err := syscall.Statfs(folder, &usage)
	if err != nil {
		return err
	}
	if float64(usage.Bavail)*float64(usage.Bsize) < leastFreeBytes {
		return fmt.Errorf("stopped, since the disk of %s has under %.0f GB free", folder, leastFreeBytes/1e9)
	}
	return nil
}
