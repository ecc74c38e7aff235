package hostid

import (
	"path/filepath"
	"testing"
)

func TestABootThatTheKernelHidesIsUnknown(t *testing.T) {
	if boot := bootID(filepath.Join(t.TempDir(), "boot_id")); boot != 0 {
		t.Errorf("every such boot is %d", boot)
	}
}
