package admin

import (
	"context"
	"strings"
	"testing"
	"time"
)

func TestAnInterruptionDoesNotCutARestartShort(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	rolling := RollingRestart{Timeout: time.Hour, Restart: func(ctx context.Context, _ Member) error {
		interrupt()
		return ctx.Err()
	}}
	if err := rolling.restart(ctx, Member{}); err != nil {
		t.Errorf("the restart ended with %v", err)
	}
	if rolling.restart(ctx, Member{}) == nil {
		t.Error("a restart began after the interruption")
	}
}

func TestEraseAdvisesCompareOnlyForWhatThatCanRead(t *testing.T) {
	for _, e := range []erasing{{struck: []string{"struck-1"}}, {damaged: []string{"damaged-1"}}} {
		if advice := e.checkSetAside().Error(); strings.Contains(advice, "compare") != (e.struck != nil) {
			t.Error(advice)
		}
	}
}
