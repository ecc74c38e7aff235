# L18s: A struck region brought back a write whose repeat the strong log had lost too

**Found by** the author of [A28](A28-struck-region-and-ids.md)'s fix, by reading. It was scripted later.

**How it showed.** The strong log lost an increment that only `ap` had, and `ap` was struck. The increment was repeated. Five of the six other machines then went back,
and the sixth had the repeat's publication without its entry. When `ap` returned, the count was 2.

**Cause.** The list of the keys that had taken writes with ids was in the strong log, and was lost with the repeat. The vetting took the key for one that nothing had repeated.

**Fix.** The list is *in doubt* once the log has been started in doubt while a write-off awaited its vetting, or hears of a write-off from before such a start. Then:

- Before a lost write is settled, its key goes into the journal as *wanted*. Each other region makes a strong read of it as it sweeps, and the vetting waits for both sweeps.
  A region that may hide a lost write to that key waits until it can show it.
- A key for which any offer has brought a lost strong write counts as listed.
- A sweep's word names the start of the log under which it was made, and counts under no other.

That is safe because a repeat which matters is in the log or in one of those two tables, and either way it lists its key. A write that had left the struck region
is in the agreed state after the offers, so it is not lost and is never annulled. An increment or an entry leaves a trace in a table whatever follows it.
A value does not, so with the list in doubt every lost value is [contested](L18t-value-put-back.md).

**Tests.** `TestAStruckRegionBringsBackNoWriteWhoseRepeatTheStrongLogHasLostToo` counted twice in all nine of its ways back. `TestALostValueIsContestedOnceTheListMayHaveBeenLost`.
The mutants are `write-off-regained`, `-wanted` and `-doubt`. No script covers the wait for a hidden write.

**Cost.** Nothing waits unless a write was really lost. After such a second start, which an ordinary power cut is too, its vetting needs both other regions.
A lost increment that nobody repeated is then annulled if an earlier one to the same key was lost too, and had left the region. Only struck machines had it.
If two regions await their vettings at once and each needs the other's sweep, both wait until one is emptied.
The strong log's header, and its commands for a sweep and a settlement, have changed.
