# A6a: Disks that are partly given up wait for an operator (open)

**Found by** a developer, with the simulator's seeds or storms.

**How it shows.** In 2 storms of 60 with `old,two,repeats`, a region named a rival and waited, although another region served the shard. A third that was recovering waited with it.

**Cause.** The disks hold one origin's writes that a recovery gave up, so they must be [replaced by a copy](L1a-streams-given-up.md). They also hold another origin's that the source lacks.
No recovery has given those up, since their origin has not resumed in the present history, and their stream has been trimmed. A copy afresh would drop them, and a merge would keep the first kind.

**Why it is not mended.** Rewinding every stream would end the wait, but would destroy the only copy of acknowledged writes with nobody asked. Nor can the two kinds be parted in a table.
A value or an increment names its origin and stamp, and could be. But the tombstone that a `DEL` leaves on a field has the stamp of what it removed, and not of who removed it. Take two histories:

1. `eu` puts a hat and a scarf in a cart. `us` sees both and deletes the cart. `ap` sees only the hat and deletes it too.
2. The same, but it is `ap` that sees both.

`ap`'s deletion is then given up, and the serving region has neither. In the first history the scarf must go, or an acknowledged write is lost while a copy survives. In the second it must stay,
or a write comes back that every region has answered tokens without. Once the streams are gone, as after a copy, the disks of `us` are the same byte for byte:
`TestATableCannotTellADeletionThatWasGivenUpFromOneThatWasNot`. So any repair breaks one promise in one history, and the choice is left to the operator.

This shows that some such disks must wait, given what a table stores. Those with no such deletion could be parted cell by cell. That was not built: it would be a third kind of copy, for a part of a case that takes losses in all three regions.

Since [F10](F10-surviving-copy-deleted.md), the remedy keeps the folders, and `compare` lists the writes of both kinds.
Its redo does not end the wait. That finds its keys and ids in the stream, which here is trimmed, and leaves aside any key that a given-up write of another region's may have touched.
To rewind unasked would still drop writes from service that the other regions' latest disks would have kept.

**Test.** `TestDisksWithWritesThatWereGivenUpAndOthersThatWereNotCanBeRepaired`, which is expected to fail. It shows the refusal on the state machine alone.
