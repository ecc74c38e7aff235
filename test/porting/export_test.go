package porting

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quayside/tidemark/internal/model/resp"
	"github.com/quayside/tidemark/internal/ops/backup"
	"github.com/quayside/tidemark/internal/ops/backup/service"
	"github.com/quayside/tidemark/internal/ops/exporter"
	"github.com/quayside/tidemark/internal/ops/record"
	"github.com/quayside/tidemark/internal/security/login"
)

// failingExport runs in this process, since the program would end too soon to be troubled at a chosen point.
// Fail is asked about each read.
func (c cluster) failingExport(t *testing.T, prefix string, fail func(read service.Message) error) (context.Context, exporter.Export) {
	entry, err := c.Login()
	must(t, err)
	members, err := c.Members()
	must(t, err)
	ctx := login.With(t.Context(), entry)
	source, err := backup.Open(ctx, members)
	must(t, err)
	call := source.Call
	source.Call = func(ctx context.Context, address string, words ...string) (resp.Value, error) {
		if words[2] == string(service.Read) {
			read, err := service.Decode([]byte(words[3]))
			if err = errors.Join(err, fail(read)); err != nil {
				return resp.Value{}, err
			}
		}
		return call(ctx, address, words...)
	}
	return ctx, exporter.Export{Cluster: source, Selection: []string{prefix}, Report: &record.Report{Log: t.Logf}}
}

// An export that fails tidies nothing, so it leaves what a kill would. No other test may write meanwhile.
func (c cluster) testAnExportGoesOnOnlyIfNothingWasWritten(t *testing.T) {
	const prefix = "nightly:"
	var lines strings.Builder
	for number := range 2000 {
		lines.WriteString(stringLine(fmt.Sprint(prefix, number), strings.Repeat("v", 3000)))
	}
	c.run(t, lines.String(), "import", "-").succeeded(t)
	var interrupt context.CancelFunc
	reads := 0
	ctx, export := c.failingExport(t, prefix, func(service.Message) error {
		switch reads++; reads {
		case 2:
			time.Sleep(record.CheckpointInterval) // so that one is due at the next key
			return service.ErrSessionLost
		case 4:
			interrupt()
			return context.Canceled
		}
		return nil
	})
	ctx, interrupt = context.WithCancel(ctx)
	defer interrupt()
	file, later := filepath.Join(t.TempDir(), "keys.jsonl"), filepath.Join(t.TempDir(), "keys.jsonl")
	err := export.ToFile(ctx, file)
	if err == nil || exists(file) || mentions(file+".partial", `"bytes":0`) {
		t.Fatalf("the export was not interrupted after a checkpoint: %v", err)
	}
	must(t, os.CopyFS(later+".partial", os.DirFS(file+".partial")))
	c.run(t, "", "export", file).failed(t, "other flags")
	c.run(t, "", "export", file, "--prefix", prefix, "--region", "eu").succeeded(t, "going on", "exported 2000 keys")
	saved, err := os.ReadFile(file)
	must(t, err)
	expectLines(t, string(saved), lines.String())

	first, rest, _ := strings.Cut(string(saved), "\n")
	passed, err := record.ParseLine([]byte(first))
	must(t, err)
	do(t, c.direct, "SET", passed.Key, "changed since")
	c.run(t, "", "export", later, "--prefix", prefix).succeeded(t, "exported 2000 keys")
	saved, err = os.ReadFile(later)
	must(t, err)
	expectLines(t, string(saved), stringLine(passed.Key, "changed since")+rest)
}

func (c cluster) testAnExportThatAlwaysFailsInOneKeyEnds(t *testing.T) {
	const key = "several pages"
	for field := range 3 {
		do(t, c.direct, "CAUSAL", "-", "TIMEOUT", 60000, "HSET", key, field, strings.Repeat("v", 600_000))
	}
	failures := 0
	ctx, export := c.failingExport(t, key, func(read service.Message) error {
		// A place within the key has the name of a field after that.
		if _, field, found := strings.Cut(read.Place, key); !found || !strings.ContainsAny(field, "12") {
			return nil
		}
		if failures++; failures > 10 {
			return nil
		}
		return fmt.Errorf("%w, for the test", service.ErrSessionLost)
	})
	if err := export.ToWriter(ctx, io.Discard); err == nil {
		t.Errorf("it did not give up in %d failures at one place", failures)
	}
}

func TestAFailedExportSpoilsItsOutput(t *testing.T) {
	output := start(t, t.TempDir(), "", "export").failed(t)
	if _, err := record.ParseLine([]byte(output)); output == "" || err == nil {
		t.Errorf("an import would succeed with %q", output)
	}
}
