package main

import (
	"io"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/quayside/tidemark/internal/harness/known"
	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestCtrlCReachesNoProgramOfARestartCommand(t *testing.T) {
	known.Bug(t, "O6", "signal: interrupt", "exit status 130")
	// The test's own process stands in for the tool, and its group for the terminal's.
	if err := syscall.Setpgid(0, 0); err != nil {
		t.Fatal(err)
	}
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, os.Interrupt)
	defer signal.Stop(caught)
	restart := restartByScript(`env --default-signal=INT sh -c "kill -INT -$PPID"`, io.Discard)
	if err := restart(t.Context(), admin.Member{Address: "127.0.0.1:1"}); err != nil {
		t.Error(err)
	}
}
