# L21: A deleted count came back after many losses of disks

**Found by** the review of 0b1e928.

**How it showed.** In one storm of 200, every region gave nil for a deleted count, until a strong read found the old value and published it.

**Cause.** A tombstone is collected once its value has been buried in the agreed state. In that storm the strong log had gone back to before the burial, with a majority of its disks,
and a region then got a snapshot from after the collection. Nothing was left to say that the agreed value had been deleted.

**Fix.** A region now collects only up to a time by which it has every strong outcome. So whatever the agreed state has from before that horizon, and the region
has no trace of, was deleted. Once a strong log has been bootstrapped with a doubt, offers and publications put a tombstone in the place of any such value from before then (`replica/forgotten.go`).
Purging the whole agreed table once was the other option. It would still need the check on each key until it ended.

**Tests.** `TestAStrongLogThatWentBackBringsNoDeletedValueBack`, and `TestAnUnpublishedWriteIsNotTakenForADeletedOne` for the fix's own danger. `TestAFewStorms` keeps ten storms among the ordinary tests.

**Cost.** After a power cut in all regions, a strong request compares its key's two states once more, from then on. Tombstones wait for the sweep, which matters only with a grace of under a second.
