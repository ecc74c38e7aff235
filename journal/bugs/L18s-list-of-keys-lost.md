# L18s: A struck region brought back a write whose repeat the strong log had lost too

**Found by** the author of [A28](A28-struck-region-and-ids.md)'s fix, by reading. It was scripted later.

**How it showed.** The strong log lost an increment that only `ap` had, and `ap` was struck. The increment was repeated. Five of the six other machines then went back,
and the sixth had the repeat's publication without its entry. When `ap` returned, the count was 2.

**Cause.** The list of the keys that had taken writes with ids was in the strong log, and was lost with the repeat. The vetting took the key for one that nothing had repeated.

**Fix.** The list is *in doubt* once the log has been started in doubt while a write-off awaited its vetting, or hears of a write-off from before such a start. Every key then counts as listed.

**Tests.** `TestAStruckRegionBringsBackNoWriteWhoseRepeatTheStrongLogHasLostToo` counted twice in all nine of its ways back. `TestALostValueIsContestedOnceTheListMayHaveBeenLost`, with the mutant `write-off-doubt`.

**Cost.** Nothing waits unless a write was really lost. After such a second start, which an ordinary power cut is too, any lost write keeps its region apart.
The bug was never in a release.
