# Expiry by leases

[docs/expiry.md](../docs/expiry.md) explains the design that was chosen. This page says how it was reached.

## The problem

Under [the earlier rules](expiry.md), a write that fills an expired key destroys what the key held. To make that safe, the write first
guesses by timers whether an extension is on its way. Each patch to the guess bred another case:

- [F1](bugs/F1-extended-key-destroyed.md): in a cut the guess must be "no", so an acknowledged extension was lost.
- A region that woke from a pause took its own silence for the others', and destroyed 88 of 120 extended carts.
- [F1r](bugs/F1r-lag-holds-up-expired-keys.md): when the guess is "perhaps", writes wait. A key that another region kept setting with lifetimes of
  10 to 30 ms could hold a write up until it timed out, with no fault at all.
- [F5v](bugs/F5v-cancelled-into-no-deadline.md), [F5q](bugs/F5q-endless-key-loses-a-field.md) and
  [F5x](bugs/F5x-first-deadline-bound-one-origin.md) came from patching one deadline with a binding for each origin.

No patch was known for F1, F1r or F5v. So the aim became a model in which expiry only hides.

## The options

| option | what became of it |
| --- | --- |
| Two more patches, for F5x and F5q, in about 150 lines | Not built. It leaves the loss and the waits. |
| A deadline on every cell | Not built. Each `EXPIRE` would rewrite the whole key. |
| Leases, where the longest of two concurrent ones wins | A first prototype. With no fault, `EXPIRE k 1` sent 3 ms after another region's extension did not take hold in 30 tries of 30. |
| Leases, where the later wins, every write carries one, and every lease covers all origins | A second prototype. It ended F1, but had the four faults below. |
| The same, but an addition's lease covers only its own origin, and a key that never had a deadline has none | Chosen. |

The prototypes are not kept as patches, since the chosen code grew out of them. What they did wrong is kept as tests.

### What was wrong with the second prototype

**A limiter with short windows counted too high.** With windows of 50 ms, where 30 is usual, it reached 388 with no fault and 1,069 with 2 s of lag. The
`INCR` that makes the key has an endless lease until its `PEXPIRE` follows. Arriving late, that lease covered every window that the other regions had been through since.
The same reach gave one user's expired role to the next user of a session's name, if the other side of a cut had merely touched the session.

An addition has no business extending anything but itself. Once its lease covers only its own origin, what is shown takes four timestamps and not one, and
both faults go. In `test/expiry`, with lags from 5 ms to 2.5 s, no count exceeds the hits of the last three windows. Two windows is not a bound: a `PEXPIRE`
covers whatever has arrived since its `INCR`, so windows can chain, as they could before.

**Every key paid.** `INCR` streamed 44 bytes where it had 30, `HSET` 38 where it had 18, and both took three times as long to evaluate. Worse, any bug in
leases could have hidden data that never had a deadline.

The first idea was for the receiver to derive the missing lease as it merged. That does not converge: a copy that overwrote a field before it heard of the first
`EXPIRE` derives nothing for the overwritten write, and another copy does. With a bound for each origin, nothing need be derived. A write that is later than all of
its origin's leases is shown unless a deadline after it has come, and the plain cell alone says that. A test now requires a key with no deadline to be written
byte for byte as at version 4.

**The upgrade needed two phases,** with a wait between them, because a write in flight from the old version had no lease. Without the wait, 12 of 3,376 upgrades
lost a write. But such a write is exactly one that knew of no lease. So one version does it, and `tidemark upgrade` did not change.

**A key that is never quiet filled up with what it hid.** The prototype destroyed its last life but one when it ran short of room, which brought part of F1 back.
Reclaiming once the horizon has passed the mark is not safe either. A lease can arrive, end here, and be renewed where its end has not been heard of: the model
lost a write that way in 1 history of 400,000. The [disposal](../internal/model/cell/disposal.go) closes that by having writers lower its bounds, and by a second round of the horizon.

## On real processes

Nine nodes shared four cores, on a machine with other work. Six clients in three regions ran the usual limiter for 12 s, once on each release.

| window | hits in a window | highest count at 18d0064d | with leases | p99 of `INCR` at 18d0064d | with leases |
| --- | ---: | ---: | ---: | ---: | ---: |
| 50 ms | 22 to 30 | 107 | 55 | 105 ms | 7 ms |
| 200 ms | 102 to 122 | 205 | 132 | 96 ms | 7 ms |
| 1 s | 589 to 600 | 728 | 635 | 34 ms | 8 ms |

## What an independent test found

- A follower of a stream in parts got `LOSTPLACE` again and again, though nothing had returned. One position stood for the skipped entries of all origins. Each now has its own.
- A sorted set of 60,000 that was refilled at once got `OVERLOADED`, and a hash of 12 MB waited 0.9 s. The keeper rested after each look at the key as if it had destroyed it.
  It now rests only after real work, and the slowest write to that hash took 0.02 s.
- After a purge, a count's next life had the increments of its last. A lost `SET` had reset them, so their origin noted no step. A reset that a purge takes out now leaves one.
- At the deadline of that sorted set, other keys waited 0.5 s while its index of scores was emptied. The earlier rules had the same wait, at the reclaim. This stays.
- Of 400 keys that clients had raced on, 2 had a TTL before a backup and none after the restore. Those two were not examined. But the judge now requires that a backup gives no deadline
  only if some part of the key really outlasts every deadline, and 15,000 histories pass. In 39 of them a key showed a TTL and had such a part, which is about the same rate.
  `TTL` gives the first part's deadline, and a backup has room for only one, so it gives the last.

## Cost

One core, evaluating and merging one write, on a machine with other work. The times vary by a fifth from run to run.

| write | bytes streamed before | with leases | µs before | with leases |
| --- | ---: | ---: | ---: | ---: |
| `SET`, no deadline | 16 | 16 | 1.0 | 0.8 |
| `INCR`, no deadline | 30 | 30 | 1.0 | 0.8 |
| `HSET`, no deadline | 18 | 18 | 1.1 | 0.9 |
| `SET … EX` | 80 | 35 | 2.2 | 1.3 |
| `HSET` to a key with a deadline | 70 | 44 | 2.6 | 2.6 |
| `EXPIRE`, again | 72 | 37 | 2.8 | 1.8 |

One cost is new. A mark goes through the key's elements, to count what is still shown. Before, only the refill or the reclaim did.

## Wrong guesses

- **`DEL` should leave leases alone,** so that a removal could never bring anything back. The judge was content, but three older scripts were not: a deadline that
  a `DEL` had removed in time still took a write that had never heard of it. That is a loss, and a return is not. So `DEL` replaces leases.
- **Destroying a hidden value changes nothing.** A `SET`'s lease is stored with its value, so it went too, and an increment that had raced it came back.
  The judge found that in 4 histories of 40,000.
- **An old deadline can be read as a lease by its phase.** `Cancelled` is found by each copy as it merges, so two copies with the same writes can differ once one goes by leases.
  All phases but `Cleared` now count alike.
- **Sweeping the old rules' leftovers is harmless after the upgrade.** It destroyed writes that a lease had extended, in 9 upgrades of 40,000. A key with leases is not swept.
- **An addition need only repeat the lease that it found.** If that was a write's from before a `DEL`, the addition fell under a deadline that it knew to be removed, in 1 history of 80,000.
  It now ignores deadlines from before the last `DEL` that it saw.
- **A cursor can be made longer,** to say which hidden entries it has passed. It is promised to have at most 64 characters. Rounding its reach to make room would have had replicas
  refuse it as being ahead of them. The position now goes into the packed form that already holds its other times.

## The judge

The first judge excused any return by any concurrent write, which hid the role that outlived its session. It excused three of its promises outright once a
count had had more than two lives, and it had no promise that a later shortening takes hold. The one in `test/expiry` runs on the real code, for all five types, and
has none of those gaps. A return needs a choice that may cover the write, or the removal of a deadline before it came.

It still excuses two things.

- A running total is not split at a deadline that its log had not heard of.
- A write races a deadline, which is then moved or removed in time. A log that has heard of only the write and the deadline adds to the key, or replaces the deadline after it has come.
  The write then goes by that deadline, though `TTL` elsewhere had shown more. It takes a cut, or a lifetime shorter than the delay between regions, and the write never outlives a deadline that
  some client really set. The only remedy found is a list of all past deadlines.

From version 6, [rulings](rulings.md) end the second, which took no cut and no short lifetime after all.

## What is worse than before, with no fault

- **A write just after a deadline does not wait for an extension that is on its way.** If `ap` sends `PERSIST` 15 ms before a count of 1000 expires, `INCR` in `us` 5 ms after the deadline answers 1,
  and the count is 1001 a moment later. It used to wait and answer 1001. That wait was the limiter's p99 of 100 ms, and F1r. Nothing is lost, and a count whose writes are all strong is exact.
- **The stall for a large key comes at its deadline,** and not at its reclaim. A reader of a sorted set of 60,000 waited 0.3 s there, and with four such keys 1 s.
- **A busy collection is slower at the tail.** With 2,000 new members a second in windows of 1 s, p99 was 240 ms against 150 ms, on four shared cores. The scan was made cheaper afterwards, and not timed again.

## What is left to do

- A backup could keep a key's parts, if its format had a deadline for each element.
- A mark could leave a sorted set's index of scores to the reclaim, if readers passed over hidden members.
- When no release runs version 4 any more, the waits in `replica/hearing.go` and all of `regional/streams_extensions.go` can go. `markTime` must stay.

## What users will notice

- A write made after a deadline that it had not heard of stays, but no longer brings the rest of the key back.
- A write to a key that has just expired waits for no other region. Beside an extension at the last moment, `INCR` can answer 1 and later count as 1001.
- An extension from across a cut brings back a key's last life beside its next.
- A limiter that calls `PEXPIRE` only when `INCR` gives 1 can still lose its deadline, as before, if its window is shorter than the delay between regions. A hit that comes after an unseen deadline must not be dropped.
