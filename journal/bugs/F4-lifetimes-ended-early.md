# F4: keys, locks and reservations ended early (with K15 and K16)

**Found by** two independent tests on real processes, of expiry and of the suspected losses.

| trigger | what was seen |
| --- | --- |
| Two fast clocks in a region, and a restart of its third node | Every key with an hour to live vanished everywhere, and a lock got a second holder |
| `trust-disks` from a computer two hours ahead | The same |
| 2 s of delay on a region's links | A lock of 15 s ended after 13.1 s |
| One slow clock in a region that rebooted in a cut | Nothing expired there, and a key of 14 s went after 2 s, at the heal |
| Five clocks set back, and then right | No lock ended, and then one of 10 s ended after 1.6 s |
| Some twenty graceful restarts | A reservation of 60 s was released 1 to 2 s early |
| Two regions reboot two hours fast | An hour's reservation was released after 3 s |

**Cause.** Lifetimes ran on the hybrid clock. That followed the median of whichever wall clocks a node had heard, dated by
their arrival. A median that was too high made it leap, in all regions and for good. One that was too low made it stand
still, and leap later. Every leap came off every lifetime.

## The rule

Timestamps follow a lower bound on the time, deadlines come due by that, and lifetimes count from an upper bound.
[peers/time.go](../../internal/core/peers/time.go) keeps both.

- A node that is *sure* has equal bounds. It goes by its monotonic clock and by its sure peers, and wall clocks only slew it, by 0.05%.
- A new process takes the time from any sure peer. Failing that, a majority of a shard's nine wall clocks decides, once all are
  heard or after 2 s. Every reading is an interval as wide as its round trip.
- Until then its lower bound is the time on its disk. Its upper bound is the fastest wall clock that may be right.
- From version 4 each log entry has its leader's bounds. A write whose stamp has reached a deadline that may not have come is put off,
  now in regional logs too. Reservations take the time between leaders from sure readings, and not from stamps.
- The cluster's time can thus differ from the wall clocks. An entry also has that difference, and `EXAT` is moved by it.
- The clock of `trust-disks` is capped at the upper bound. An unsure node refuses one that is over 2 s beyond it: if the nodes'
  clocks are the wrong ones, the cap would take away the guard against a false word.

| option | what became of it |
| --- | --- |
| Keep the median, but allow for round trips and ask a majority to move forward | An earlier try. It mended two of the seven cases. |
| A second time scale for deadlines, apart from stamps | Not built. The merge rules compare deadlines with stamps, so a mark would have to carry a stamp on which all regions agree. |
| A region that restarts in a cut believes its own clocks | Not built. Three fast clocks of nine then end every key at the heal. |
| It only resumes from its disk | Not built. With right clocks, its new keys then lose the length of the outage at the heal. |
| Pad the lifetime as the request comes in, with no change of format | Not built. If the node becomes sure before the write is stamped, the outage counts twice. |
| Take the latest of the peers' times, not their median | Not built. One fast oscillator would then shorten every lifetime. |

## What it cost

- Each frame has 8 more bytes, and each log entry about 11. A write makes one more check. Neither was measured.
- In a region that reboots whole in a cut, keys go late by the length of the outage, until the heal or `trust-disks`. A fast clock there
  lengthens new lifetimes by its error. Its stamps lag too, so its writes lose more often to concurrent ones from elsewhere.
- A weaker write that meets its key's deadline just after a change of leader waits up to 0.2 s.
- A cluster that started on wrong clocks keeps their error, in stream ids.

## What is left, and why

An outage of every node that a process can hear is measured only by wall clocks.

- If all those machines reboot together, and five of a shard's nine clocks jump ahead meanwhile, that looks exactly like a longer outage ([F4r](F4r-restart-on-fast-clocks.md)).
- If a cut-off region restarts and all its clocks fall behind meanwhile, that looks like a shorter one. Lifetimes that begin there before
  the heal lose up to the outage. Refusing them would break the promise that causal writes work in any region. A suspension
  that is hidden from all of a cut-off region's monotonic clocks does the same.
- A new process whose wall clock is wrong can take the time wrongly by up to one round trip.
- A token or backup moves timestamps, and the time follows those. No honest token is now ahead of the time, except after the first case.
  A restore goes into an empty cluster, and its deadlines are on the same scale as its stamps.
- Until version 4 is active there is no upper bound in the logs. A new process then goes by the slowest clock that may be right.

The rest of K15 is not about clocks. A reservation whose row was lost with two regions' disks cannot be told from a confirmed one, and
keeps its stock. A confirmed id is remembered for a day, since the rows must be bounded.

## Tests

`time_test.go` in the simulator has a script for each trigger but the handovers, which `TestChangesOfLeaderTakeNothingOffAReservation` shows.
The mutants' names begin with `time-`.

The checker used to excuse a lock that was early by any clock's error, and let a brief reservation lapse at any moment. It now holds
both to the true time, and allows only for the cases above (`harmfulSkew`).

Many scripts of recovery used fast clocks to put one region's stamps ahead, which those no longer do. They now call `Mislead`, which forces it.

**Backups.** An independent test of the tools restored a backup from a cluster that had started an hour slow, and lost every key with
a deadline. Pages had dates by the cluster's time, which a restore took for the wall clocks'. Deadlines and reservations are now converted
both ways (`TestLifetimesKeepTheirLengthInABackupAfterTheClocksAreSetRight`), by the rule in [F4b](F4b-backup-by-slow-clocks.md).
