# On local disks, the slowest clock counts an outage of up to an hour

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

## The rule

It is in `peers/unwitnessed.go`, and changes no message, so it also holds at version 5.

- Only a node that serves, by its own local disk or by others', counts an outage so, and only after listening for 2 s. Its writes wait meanwhile.
- It takes the slowest of all the clocks that it hears, less what each had gained before. It leaves out those that read earlier than the disks, if they are a minority.
- It believes up to an hour. A clock that is read in the wrong time zone is ahead by at least that much, nearly everywhere, and that is the likeliest way for all of a region's clocks to be wrong alike.
- It stays unsure, so the first witness still corrects it.
- If the clocks read earlier than the disks, new lifetimes count from an hour later.

From version 6, a write to a key whose deadline is in doubt waits as a read does (`evaluate.Doubtful`), and reservations age by as much of the outage as has been counted.

**A wrong guess.** That wait first went by the raw wall clocks, which the logs already had. It then refused writes to live keys whenever the clocks stepped while the nodes were unsure.
Each entry now also has what the clocks are known to have gained, so writes and reads wait for the same keys.

## What it cost

- **A new way to expire early.** If every clock in reach jumps ahead by under an hour in the outage, every lifetime in the cluster loses that much. Version 5 refused those keys, and lost nothing.
- Clocks that miss a part of the outage, and still read later than the disks, shorten the lifetimes that begin before a witness is heard. That was so before.
- After an outage of over an hour with right clocks, stamps stay behind until a witness or `trust-disks`, so run A can still lose its write.
- With clocks that read earlier than the disks, a lock that its holder does not release lasts an hour longer.

`TestNoLifetimeEndsEarlyThoughAllClocksOfARegionOnLocalDisksAreWrong` shows the first two, as part of limit [F4r](bugs/F4r-restart-on-fast-clocks.md).
