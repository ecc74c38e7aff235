# F5r: Filling a deleted key brought back a field that had expired elsewhere

**Found by** reading the fix of [F2](F2-deletion-of-unseen-writes.md), and then shown in the simulator.

**How it showed.** In a cut, `us` added `role admin` to a session and gave it 3 s. `ap` deleted the session and filled it again. After the
heal the role was back with no deadline, though `us` had found it gone.

**Cause.** The `DEL` beat the earlier deadline, as it must, or that would take the new key. A field counted as a
[leftover](F5-lives-of-a-key.md) only if it had expired before the new life began, and this one expired after.

**Options.**

| option | what was wrong with it |
| --- | --- |
| Sweep all that was to expire, as soon as the key is filled again | The `DEL` would take unseen writes that have an hour left (P24) |
| Let each origin's cells keep a deadline of their own | A second index and timer, and a key that expires in part |
| Have the mark say which writes it found expired | Chosen |

**Fix** (version 4). A mark tags each binding with the last beginning that it could have known of. Once a later one is merged, those
cells are leftovers. An extension that came in time spares them, as before. The tag is never earlier than the deadline's own write, since
one copy may have collected a beginning that another still has.

A deadline from across the cut can move a binding that the `DEL` had released, which would then take the new life's cells of that
origin. So an origin's first write after a deadline has ended binds it anew.

If the cut heals before the deadline, the field has not expired, and the `DEL` wins as the later change of deadline.

**Cost.** A mark carries the key's bindings: about 45 bytes more.

**Tests.** `TestFillingADeletedKeyBringsBackNothingThatExpiredElsewhere`, `TestAKeyThatIsFilledAgainByItsOnlyWriterOutlastsADeadlineFromAcrossACut`,
and a new rule in `TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery`, which passed 300,000 seeds once. That test's rule for leftovers now also
lets a field go that somebody found expired without knowing of a refill.
