package host

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestAStuckLogHoldsUpNobodyAndSaysWhatItDropped(t *testing.T) {
	const logged = 3 * mostWaitingLines
	reader, stuck := io.Pipe()
	logger := unblocking(slog.New(slog.NewTextHandler(stuck, nil))).With("shard", 7)
	for range logged {
		logger.Info("leading")
	}
	lines, written := bufio.NewScanner(reader), 0
	for lines.Scan() && strings.HasSuffix(lines.Text(), "msg=leading shard=7") {
		written++
	}
	if want := fmt.Sprint("lines=", logged-written); written < mostWaitingLines || !strings.HasSuffix(lines.Text(), want) {
		t.Errorf("after %d lines came %q", written, lines.Text())
	}
}
