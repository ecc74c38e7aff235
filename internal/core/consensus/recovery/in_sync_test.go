package recovery

import "testing"

// The third may have gone on alone under the release of version 5. In a cut, the other two cannot learn that from the register.
func TestMembersOfAnInSyncSetAreNotExposedByWhatTheThirdMayHaveWrittenAlone(t *testing.T) {
	for _, hasSet := range []bool{false, true} {
		poll := pollOf("rebooted ahead, rebooted lacking, rebooted lacking; cut")
		if hasSet {
			for _, m := range poll.Members {
				m.History.InSync.Members = full.Incoming
			}
		}
		if poll.Exposes(1) == hasSet {
			t.Errorf("with a set: %v, the second is exposed: %v", hasSet, !hasSet)
		}
	}
}
