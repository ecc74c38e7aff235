# Wall clocks count an outage only with a witness

## The problem

When no process has kept the cluster's time, only wall clocks can say how long it was down. A majority of one shard's nodes used to decide that after waiting 2 s for the rest, or 4 s on empty disks.
A machine that started later, or was running behind a cut, could know better, and by then every lifetime had ended early. [F4r](bugs/F4r-restart-on-fast-clocks.md) listed six such cases, three of them with a failing test.
Each earlier fix had added a vote or a timer for one case.

## The rule

Wall clocks count an outage only with a witness (`peers/witness.go`). There are three:

| witness | why no unheard machine can know better |
| --- | --- |
| An uptime, or a time that a peer had kept | A monotonic clock has measured the outage. |
| Every machine has been heard, but for those that were struck or removed | There is no other. |
| The clock that comes with `trust-disks` | One may, but the operator has chosen to go on. The time goes no further than that clock, and new lifetimes count from the later of the two. |

In a large cluster no node is a neighbour of all the others. So the first shard's holders, and the node that saw the wall clocks last, ping every machine while they are unsure. Both timers are gone.
No message changed, so the rule also holds at version 4, once no node runs the earlier release.
A node also saves the time as soon as it becomes sure, and whenever the clocks step by 100 ms. It used to take up to 10 s.

## The options

| option | verdict |
| --- | --- |
| No wall clock ever counts an outage | Not built. Every key would be late after every power cut, with all clocks right. |
| Wait for every machine | Built. It had been turned down twice, in [F4t](bugs/F4t-uptime-outvoted.md) and [F49](bugs/F49-sure-of-too-early-a-time.md), as too costly. |
| Also refuse new TTLs during the wait | Built, and deleted as dead code. See below. |
| Do not wait in a new cluster | Built, and deleted. A new cluster's logs wait for every machine too. |
| Do not wait for machines that the map calls dead | Not kept. The logs wait for those too, and one may have an uptime. After the word, a dead machine no longer keeps the nodes unsure. |
| Have each node tell in its frames whether it has heard its whole region | Not built. It would save the pings, but needs a new version. |
| Let `trust-disks` leave the time alone | Not built. [F4r](bugs/F4r-restart-on-fast-clocks.md#why-no-store-can-do-better-in-what-stays) says what that would cost. |

**A wrong guess.** The fear was that one absent machine would stop expiry in a cluster that otherwise served. So the first attempt refused new TTLs meanwhile, with an error that named the machine.
Its test, with 15 machines, could not get any write acknowledged. A strong log whose members have all rebooted already waits for every machine in the map, and the regional logs wait for that. So the wait costs no service,
and the two words that end it for the logs now end it for the time. In 650 simulator seeds with a check added for it, no write was acknowledged by a node that had heard a majority and had no witness.

## What it cost

- With every machine back and right clocks, nothing: keys expire on time (`TestAPowerCutOnRightClocksMakesNoKeyLate`).
- One more write to the log at each start, and at each step of the clocks.
- When a cluster first starts, and after a power cut, about ten nodes connect to every other. That was not measured in a large cluster.
- An operator's clock that is over 2 s slow keeps the nodes unsure, and keys late by as much, until the absent machines are heard or removed, or the word is given again.
- The word was not saved, until [R101](bugs/R101-word-was-not-saved.md).

## Tests

`time_witness_test.go` has the scripts, and the three tests that showed F4r now pass. The simulator's checker used to excuse any lifetime that ended early while an unsure node had four fast clocks about it, or two slow ones.
It no longer does while any running process keeps the time. The mutants are `time-witness`, `time-operator-witness`, `time-late-starter`, `time-last-to-see-asks` and `time-saves-steps`.
No test needs the first shard's holders to ping: a strong log that recovers asks every machine anyway. They do it so that the time does not depend on that.

`time-awaits-sure-peer` went with the timer that it took out. Three older mutants had come to survive, because an uptime now measures the outage in their tests: `time-dates` has a power cut again, and `time-upper-bound` and `time-saved-unsure` have other tests.
