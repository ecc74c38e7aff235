# A71: A rolling restart took down the machine that held the other two together

**Found by** a tester of the operator's tools, on real processes. The detours within a region, which mended A13, had caused it.

**How it showed.** The link between `us-2` and `us-3` was cut. `status` said only that all was healthy, and `rolling-restart` stopped `us-1`. Writes in `us` failed until that was back.

**Cause.** The restart waits while two members cannot hear each other. With the detour through `us-1`, they could.

**Fix.** A node reports the machines of its region that it hears only by a relay. The restart counts those as unheard, and `status` warns of the link.

**Tests.** `TestMachinesSayWhenTheyHearEachOtherOnlyByARelay`, `TestALinkThatNeedsARelayIsAWarning`, and a case in `internal/ops/admin/margin_test.go`. With the fix, the tester's restart was refused, and no write failed.

**Cost.** In a larger region the restart also waits where another machine could have taken over as the relay. With a broken link in each of two regions, it waits in the third too. A node's status has one more field.
