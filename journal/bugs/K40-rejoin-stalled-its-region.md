# K40: A machine that returned stalled its region

**Found by** `TestBadDay` at 200,000 requests a second.

**How it showed.** Four runs of four failed tens of thousands of requests that were owed an answer, and the worst 261,373. Nearly all were in `us`,
from the third second after the heal. The heal of the cut was blamed, but `us` is the region whose dead machine starts at that moment.

**Cause.** A newcomer fetches its logs in pages, which had 4 MiB. It asked again after three heartbeats, and every answer, even a copy, had it ask
for the next page. So each slow page added another chain of fetches, which made the next page slower. The other members read every page on their cores:
in five seconds `us-1` spent 1.7 s on that, half of all its core's work. Its writes took seconds, leaders changed, and the nodes shed load.
The load generator then fell behind for good, and shed pages in every region.

The leader also tried to hand its log back to the newcomer, which had every entry but needed 20 s to apply them. Nothing is proposed during such a try.

**Fix.** Only a page that brings something new asks for the next, and a page is given as long again as the last one took. A member reads old entries in the background,
one page at a time for each newcomer, and a regional log's page has 1 MiB. A log is handed to a member that has over 256 entries to apply only if no other will do.
No message has changed.

| code | runs | failed though owed | the slowest second's write p99 after the heal |
| --- | --- | --- | --- |
| before | 4 | 261,373; 79,066; 65,050; 35,134 | 8.3 to 9.9 s |
| pages asked for once, and read in the background | 2 | 0 | 489 ms; 259 with a cheaper generator |
| that, and the rule for handovers | 1 | 0 | 512 ms |
| 8f851a16, with all else that was mended | 2 | 0 | 407 and 766 ms |

The host kept the 32 cores waiting for 70 to 220 s in each run. Most of the latency that is left is the generator's, which takes nine cores.

**Tried and dropped.** During the stall the newcomer spent a third of its core searching its forwarded requests at each tick. The third row searched less often. The second did not, and passed too.
The cheaper generator collected garbage less often and shared no context between calls. The test was left as it was.

**Cost.** A long log takes four times as many round trips within its region. On the bad day the rejoin took 3 s, where it had taken 6 to 12.

**Tests.** Without the fix, `TestANewcomerFetchesEachPageAboutOnceAndHoldsUpNoCore` sends two to three times what was missed, nearly all read on the cores.
In `TestALogIsNotHandedToAMemberWithMuchToApply` the handover came at entry 188 of 1,219.

**A rejoin that chased its target.** `TestNoMixOfRequestsStopsAReplica`, whose first seed has pages of 3 KiB, showed one that took 50 s. Each page named a later
target, and more than a page was written in each round trip. A newcomer now joins on reaching the first target that it was given, as if that welcome had come late, and Raft sends the rest.

**Later runs** of `TestBadDay` at 200,000.

| code | failed though owed | the CPUs waited for their host |
| --- | ---: | ---: |
| 2f40ae29, with an early form of [the change to a thread's fold](A14-slow-convergence.md#with-the-load-on-the-heal-fed-on-itself) | 0 | not noted |
| with all of that section's changes, and the other fixes up to 2a876811 | **775,836** | about 700 s |
| 96043161, three runs in a row | 0; 0; 0 | not noted |

The second answered half its rate from the third second, when there was no fault yet, with reads as slow as writes. Every owed failure was a page that the generator itself shed.
The busy host is the likely cause, since the next three runs passed with those changes still in.
