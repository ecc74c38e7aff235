# On local disks, an outage lies between the slowest clock and the fastest

## The problem

[Wall clocks count an outage only with a witness](counting-an-outage.md). That cost nothing, because a log whose members had all rebooted waited for the same machines.
[Local disks](local-disks.md) ended that wait, so shards served with the time that was on their disks ([D3](bugs/D3-time-behind-by-an-outage.md)).

## Why no rule is right for all clocks

Take a region that reboots in a cut, and whose clocks all say that 25 s have passed. In run A they are right. In run B the power was off for an instant, and the clocks jumped.
The region sees the same in both, and must accept a write to a key that it knows to have no TTL.

In A, another region may have given that key a deadline 10 s into the outage. If the write is stamped with the disks' time, that deadline takes it at the heal, though it was made later.
In B, a stamp by the clocks is 25 s ahead. Every region must follow it at the heal, and every lifetime loses 25 s. So a region that serves is wrong in one run or the other. We chose to be right when the clocks are.

## The options

None but the last was built.

| option | verdict |
| --- | --- |
| Wait for a witness | It is safe, and is what undeclared disks do. It is also all that the setting is meant to end. |
| Keep the disks' time, and refuse every key whose deadline is in doubt | It still loses the write of run A, refuses expired keys for as long as the outage was, and makes every new lock late by as much. |
| Store a lifetime that begins in doubt as a length, and fix its deadline later | It alone is never early with slow clocks. It also loses the write of run A. Fixing a deadline must not count as a later choice, or it would undo a concurrent `PERSIST`, so it needs a new kind of cell and an index. It is the next thing to try. |
| Let a majority of the clocks be a witness | Two fast clocks in one region could then move the whole cluster's time by any amount. |
| Refuse new TTLs when the clocks are surely wrong | It is never early, but it stops every login and lock until the heal. |
| **The slowest clock, up to an hour (built)** | See below. |

## The first form

It is in `peers/unwitnessed.go`, and changes no message, so it also holds at version 5.

- Only a node that serves, by its own local disk or by others', counts an outage so, and only after listening for 2 s. Its writes wait meanwhile.
- It takes the slowest of all the clocks that it hears, less what each had gained before. It leaves out those that read earlier than the disks, if they are a minority.
- It believes up to an hour. A clock that is read in the wrong time zone is ahead by at least that much, nearly everywhere, and that is the likeliest way for all of a region's clocks to be wrong alike.
- It stays unsure, so the first witness still corrects it.
- If the clocks read earlier than the disks, new lifetimes count from an hour later.

From version 6, a write to a key whose deadline is in doubt waits as a read does (`evaluate.Doubtful`), and reservations age by as much of the outage as has been counted.

**A wrong guess.** That wait first went by the raw wall clocks, which the logs already had. It then refused writes to live keys whenever the clocks stepped while the nodes were unsure.
Each entry now also has what the clocks are known to have gained, so writes and reads wait for the same keys.

## The second form

The first form went by the slowest clock for deadlines and for timestamps alike. But they err in opposite directions: a deadline is safe by the slowest clock, and a timestamp only by the fastest.
So one slow clock lost writes ([D3a](bugs/D3a-one-slow-clock.md)), and so did an outage that was too long to believe. The rule now needs only that one clock in reach is right.

- No lifetime ends before the slowest clock says so.
- No write is stamped over 2 s before the fastest. It is refused instead. A clock that was wrong before the outage has two readings, and [the later one counts here](bugs/D3b-clocks-set-right.md).
- That refusal is needless if the frontier shows that both other regions go by the same time, and that all their writes have come. Every deadline is then known, and `evaluate.Doubtful` holds up just those keys.
  So a whole cluster that was off for hours, and lacks one machine, still takes writes.
- One region's clocks often have one source. Alone they are believed only if they agree, and only for ten minutes. That has become safe, since an outage that is not believed no longer loses writes.

| also weighed, on paper | verdict |
| --- | --- |
| Leave out a third of the clocks, so that one bad clock in a large region stops no write | Five fast clocks of six would end locks that one right clock now keeps. `trust-disks` ends the refusal, and nothing undoes an early expiry. |
| Go by the majority if it is the slow side | One fast clock would then stop no write, but two slow ones would lose some. Clocks that stand still while the power is off are slow by just the outage. |
| Stamp by the fastest clock, and expire by the slowest | Deadlines are compared with timestamps, and the cluster's time follows those. One fast clock would end lifetimes everywhere. |
| Stamp the writes again at the heal, once the outage is known | Every cell, lease, token and receipt that was made meanwhile bears the first stamp. |
| Refuse writes too if every clock reads earlier than the disks | It is right, and is one line. But a region that boots without hardware clocks, and whose time servers are across the cut, would never take a write in one, which is what local disks are for. The third form does it all the same. |

## What it cost

- **A new way to expire early.** If every clock of a region that is cut off jumps ahead alike, by under ten minutes, every lifetime in the cluster loses that much. With clocks of several regions the bound is an hour.
  Version 5 refused those keys, and lost nothing. But it lost writes with every clock right, and the region cannot tell the two runs apart.
- A region that is cut off takes no write after an outage of over ten minutes, or with one clock that is 2 s off, until the heal or `trust-disks`. At version 5 that needs no cut, but only an absent machine, and the bound is then an hour.
- A timestamp can still be 2 s early.
- Clocks that all miss a part of the outage shorten the lifetimes that begin before a witness is heard, and stamp writes too early. That was so before.
- With clocks that read earlier than the disks, a lock that its holder does not release lasts an hour longer.

`TestNoLifetimeEndsEarlyThoughAllClocksOfARegionOnLocalDisksAreWrong` shows clocks that are all fast and all slow, as part of limit [F4r](bugs/F4r-restart-on-fast-clocks.md).

## The third form

The second form still stamped writes too early in three cases ([D3a](bugs/D3a-one-slow-clock.md)), each an exception to its refusal. One rule now takes the place of all three.

**A write waits until the node's time has reached the latest that the time can have been when the write arrived.**

| what the node has | the latest that the time can be |
| --- | --- |
| Some clock in reach that reads later than the disks | The fastest such clock, as in the second form. |
| Only clocks that read earlier than the disks | Nothing bounds it. |
| An operator's word | The operator's clock, plus whatever most of the cluster's clocks were behind the cluster's time. |

**Why it is safe.** Let the write arrive at the true time `t`, and let the node's time then be `e`, with `e <= t <= e + d`. Both run at the same rate, so after a wait of `d` the node's time is at least `t`.
The write's stamp is no earlier than that. So every deadline that had passed, and every write that had been made, when its client sent it is earlier than the stamp.
The node's time is never raised to get there, so no lifetime ends sooner than before. A wait that does not fit in the request's timeout is a refusal. Up to 50 ms of `d` is let go, as it is for a read of a key that is due.
All that the rule assumes is that the bound in the table is true: that one clock in reach is not slow, or that the operator's is not.

After a word, the node's time also starts from the part of the operator's clock that the nodes confirm. It used to follow only the timestamps, half a second behind, so even a true word on right clocks stamped writes that much too early.

| also weighed, on paper | verdict |
| --- | --- |
| Give a doubtful write a lease that no deadline ends if it was chosen before the latest possible time | The cells can already say that, and it refuses nothing. But a `SET` from across the cut still prevails over a later one. |
| After a word, go by the operator's clock alone | It ends lifetimes early if that clock has gained as much as the nodes' had, which is [F48](bugs/F48-unsure-after-a-step.md). |
| After a word, take the operator's clock to have gained what most of the cluster's had | It serves more runs. But it loses the write if most clocks were fast, and the reboot has set the region's right. |
| Go by the fastest clock if all agree to within 2 s | No write waits, but a lock can end 2 s early. |

**What it cost.**

- In a cut, each write takes as much longer as the region's clocks differ, and is refused if that is over three quarters of its timeout.
- A region whose clocks all read earlier than its disks takes no write in a cut until they are set, and its nodes restarted.
- `trust-disks` does not bring back writes in a cut if the clocks were off before the power cut, whether or not the disks are local. Reads are served.
  That includes the hours or weeks in which the cluster's time catches up with clocks that were corrected. `--accept-loss` then ends the refusal, and puts the risk on the operator's word.
