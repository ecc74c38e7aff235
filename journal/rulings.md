# Rulings: a deadline that was removed in time takes nothing

[docs/expiry.md](../docs/expiry.md) has the rule. This page says how it was reached.

## The problem

[Leases](leases.md) made expiry only hide, but three of their writes still had the last word on something that their log could not know.

| the write | what it decided for good | the loss |
| --- | --- | --- |
| A replacement that found a deadline come | That the deadline had come, though another log had removed it. | [N1](bugs/N1-removed-deadline-took-a-field.md), in two cuts |
| An addition | That its log's earlier writes had the TTL which it found. | N1, with no fault |
| A choice | That nothing from before its own log's present life belonged to the key. | [X2](bugs/X2-later-choice-did-not-decide.md) |

The judge of `test/expiry` excused all three. Those excuses were taken out first, and the cells were changed until it passed.

## The options

None but the last was built. Each was worked through on paper until it lost a write or kept one for good.

| option | what became of it |
| --- | --- |
| No endings: only a standing choice hides a write that raced it. | It has the least state. But that write returns for good as soon as the key is filled again, and a reader who had seen it expire sees it return. |
| For each origin, its latest choice that was replaced in time. | The origin's own next renewal overwrites the record of another log's `DEL`. That takes only a sliding TTL in a cut. |
| A list of all past deadlines. | It is exact, and grows for as long as a cut lasts. |
| A deadline on every cell, so that a later write can go before an earlier one of its log. | Each `EXPIRE` rewrites the key, and a running total cannot be split that way. |
| Each log says what it saw, and a deadline stands unless one contradicts it. | Chosen. It adds one record for each log, which only that log writes. |

## What failed on the way

The counts are of random histories.

- **A ruling named every choice that it had replaced,** in time or not. Once its two deadlines had both been removed, every older one was in doubt, and a session's
  last life returned (2 in 8,000). It now names only those that it replaced in time.
- **A later deadline excused an earlier one that had been removed,** since it takes all that the earlier took. But a choice may have outranked the later one. It then stopped
  reaching back, and a key with no TTL lost fields (1 in 36,000). That argument is now used only for a deadline that the ruling has forgotten.
- **A choice reached back only to the last deadline that stood.** Its log had shown more than that, by a choice which had outranked that deadline (1 in 30,000).
  A ruling now says from where the choices had covered that the deadline cut short. To say that of every choice that ended made a limiter count five windows.
- **A ruling repeated an ending without saying that it was spent.** A copy that had dropped its tombstone then had something to reclaim that no keeper knew of (1 in 2,500).
- **A choice first covered all that its log had not seen expire.** An older script then failed: a session that was deleted and made again got a role that the other side of a cut had added
  to the old one. So a `DEL` of a key with a TTL ends its life, as a deadline does.
- **A `DEL` of a key with no TTL shielded the next life from a concurrent `EXPIRE`,** but only while an old tombstone was left. It now never does, as the table of results always said.
  A test plays each history twice, once with every tombstone kept, and demands the same answers.

Later tests found four more: [X7](bugs/X7-upgrade-revived-increments.md), [X8](bugs/X8-set-kept-the-last-life.md), [X9](bugs/X9-told-field-lost-its-ttl.md) and [X10](bugs/X10-returned-writes-went-again.md).
The tests had an excuse for each of the first three.

## What it costs

- A replacement carries a ruling, of about 20 bytes, and up to 70 once the key has expired twice. A `SET … EX` of a new key carries none, and a key that has never had a TTL is written as before.
- A `PERSIST` that answers 0 is now a write.
- A log's first addition after another log's first `EXPIRE` goes through the key, to learn whether it has writes that the `EXPIRE` may not have seen.
  A large key's vector stood in for that at first, which took the TTL off a field ([X9](bugs/X9-told-field-lost-its-ttl.md)).
- More comes back after a cut. A choice is for all since the last end that its log has seen, so it also brings back lives that began and ended on the other side. That was already so for a key whose tombstones were gone.

## What rulings do not mend

Both of these keep data too long, and neither was attempted in code at the time. Both were tried later. The fix of [N7](bugs/N7-expired-increments-count.md) held, and [that of F5v](bugs/X101-limiter-never-expired.md) was taken out again.

- **F5v: a limiter's count never expires** if its second `INCR` comes after a deadline that has yet to arrive. That `INCR` could be given the TTL's length. But the same two commands are also
  a counter whose key expired and was begun again with no TTL, which is just what one server would have stored. To expire it would destroy an acknowledged write that was told of no TTL, against rule 3.
- **N7: a running total is not split at a deadline that its log had not heard of.** That takes the total as of the deadline, which is known only later. So each increment of every counter would have
  to be kept until the horizon, with or without a TTL, and that has no bound in a cut. Thinned steps would bound it, but make every `INCR` larger, and still count too much.
