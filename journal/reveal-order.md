# Streams are revealed in one causal order

**Problem.** A causal read could show a reply without its question. With us and eu taking turns in a thread while ap was cut
off, ap answered `XRANGE` during its catch-up with the turns 0, 2, 4. Carts and counts tore in the same way. An entry revealed
all of one origin's writes and then all of the other's, which is right once the entry ends. But [reads outside the core](glance.md)
copy a key whenever they like. The checker would have rejected such a reply. The simulator never produced one, as it made
those reads only between events, and `verify` was too unlikely to hit a window of microseconds.

| option | cost | |
| --- | --- | --- |
| Withdraw the view while an entry reveals | Every read of the shard goes to the core meanwhile, for all keys (reasoned) | The core is busiest just then. |
| Decline a key whose vector is beyond the view's | 63 of 577,846 reads would have gone to the core, in `shop` at 65,000 ops/s with a hot count; 58 of 332,211 over three catch-ups (counted, not built) | The cache still holds states that never should exist, and each reader must remember the guard, with the view from before its copy. |
| **Merge the streams by stamp** | `BenchmarkReveal`: 771, 984 and 997 ns a write, against 1,028, 1,056 and 883 before, on a busy machine | No state is torn, so readers need no rule and none is turned away. |

**Why it is right.** A write's vector includes those of all that it depends on, so a frontier that admits it admits them. It is
stamped above them all, so they are merged first. A key reaches the cache once for each write, whole, under the arena's mutex.
So every state that a reader can copy is closed. Its token is the key's vector, and no write within that has a later stamp than the last one merged.
The next read with that token is held to the view's covered vector, as any other is.

**The wrong guess** was that declining would send most reads of hot keys to the core. It sends about one read in ten thousand, so
cost did not decide this. Removing the torn states did.

The order is part of the replicated state, since it numbers the graves. All replicas of a log must use the same one.

**Relatives.**

- A stream that turned out to lack writes stopped the machine from serving, but left the view shared until the end of the flush.
  Later commands could reveal writes that depend on the missing ones. The view is now withdrawn at once.
- `Step` only lowers the frontier, and any frontier admits a closed set. `Shows`, reads in the core and a command's callback run
  between commands, when all that the frontier admits is revealed. `SCAN` and a backup's image read checkpoints, which hold whole
  entries, and a tap's writes merge in any order. None needed a change.
- A write within the frontier cannot be stuck behind one that is not, because vectors only grow along a stream. That fails only if
  its region went on without part of its own history.

**Testing.** The simulator needs to read between two merges. The store's `Get` is called there, but only for a key that is not
cached, so the cache got `OnChange`, which costs a production write one comparison with nil. Each different reply is recorded once, since
these reads carry no token. With the old order 36 of 200 seeds failed, and 63 of 200 once the traffic had regions take turns on a key
and the checker was [stricter](verify-checks.md).
