package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/quayside/tidemark/internal/ops/backup/archive"
)

// backupRun times a backup of nine nodes, and its restore into nine others.
type backupRun struct {
	rig
	archive string
	// These are of the keys, names and values in the backup.
	mebibytes float64
	cells     int
}

func backupCommand() *cobra.Command {
	b := new(backupRun)
	command := &cobra.Command{
		Use: "backup", Short: "Time a backup and its restore",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			b.archive, err = os.MkdirTemp("", "tidemark-backup-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(b.archive)
			err = b.run(command.Context(), 3, b.take)
			if err != nil {
				return err
			}
			b.keep = ""
			return b.run(command.Context(), 3, b.restore)
		},
	}
	b.addFlags(command.Flags(), 500_000, "0-31", "0-31")
	return command
}

func (b *backupRun) take(ctx context.Context) error {
	err := b.loadUnlessKept(ctx)
	if err != nil {
		return err
	}
	seconds, err := b.time(ctx, "backup")
	if err == nil {
		err = b.weigh()
	}
	if err == nil {
		fmt.Printf("backed up %.0f MiB, %d cells, in %.1f s: %.0f MiB/s\n", b.mebibytes, b.cells, seconds, b.mebibytes/seconds)
	}
	return err
}

// restore checks the result by running the shop on it, which knows what each key should hold.
func (b *backupRun) restore(ctx context.Context) error {
	seconds, err := b.time(ctx, "restore")
	if err != nil {
		return err
	}
	cpuSeconds, writtenMiB := b.spent(ctx)
	fmt.Printf("restored in %.1f s: %.0f MiB/s, %.0f cells/s; the nodes took %.1f cores, and wrote %.0f MiB/s\n",
		seconds, b.mebibytes/seconds, float64(b.cells)/seconds, cpuSeconds/seconds, writtenMiB/seconds)
	_, err = b.offer(ctx, "--rate 5000 --zipf 0 --warm-up 0s --duration 2s")
	return err
}

// spent is of all the nodes since they started.
func (b *backupRun) spent(ctx context.Context) (cpuSeconds, writtenMiB float64) {
	nodes, _ := b.cluster.Nodes() // the restore has just used the list
	for _, node := range nodes {
		if sample := sampleNode(ctx, node); sample.Report != nil {
			cpuSeconds += sample.CPUSeconds
			writtenMiB += float64(sample.writtenBytes) / mebibyte
		}
	}
	return cpuSeconds, writtenMiB
}

func (b *backupRun) time(ctx context.Context, verb string) (seconds float64, _ error) {
	began := time.Now()
	time.AfterFunc(2*time.Second, func() { b.profile(verb, 2*time.Second) })
	output, err := exec.CommandContext(ctx, b.binary, verb, "--dir", b.cluster.Dir(), b.archive).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("%s: %w: %s", verb, err, output)
	}
	return time.Since(began).Seconds(), nil
}

func (b *backupRun) weigh() error {
	manifest, err := archive.Verify(b.archive)
	for _, part := range manifest.Parts {
		if err != nil {
			break
		}
		err = part.Read(b.archive, func(items []archive.Item) error {
			for _, item := range items {
				b.mebibytes += float64(len(item.Key)+len(item.Name)+len(item.Value)) / mebibyte
			}
			b.cells += len(items)
			return nil
		})
	}
	return err
}
