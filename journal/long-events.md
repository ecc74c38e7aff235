# Two ways to stall a whole node

A node's core runs one event at a time, so a long one delays every key and every heartbeat. Real
processes showed two sources that the simulator cannot, since its events take no time.

**A follower that wakes.** In `tidemark verify --seed 11`, on two shared cores, a leader answered nothing
for five seconds after a *different* node woke from a 10 s pause. It had been elected during the pause,
so Raft was still probing that follower, and sends a chunk of entries for each heartbeat answered. The
sleeper answered 250 at once, in each group. Measured in the simulator: 53 MB sent to catch up on 200 kB.

| option | |
| --- | --- |
| drop the repeated appends as they are sent | reasoned: too late, as the log has been read for each |
| thin out all answers to heartbeats | reasoned: strong reads wait for them |
| let a probed follower's answer through once a beat | built first; it missed a follower that was found to lag only in the middle of a beat |
| ration the bytes of applied entries that a leader sends | chosen; `TestWakingFollowerIsNotFlooded` holds it under 2 MB |

With the first mend, neighbours' replies were still up to 700 ms late after a pause. Their turns showed why: a waking follower
that has missed an entry rejects the next, and each heartbeat that it answers after that is another chunk. One turn sent 22 MB,
nearly all repeats, and took 150 to 375 ms. A real backlog went in one event too, up to the 16 MiB window of each group.

Now a group sends 32 KiB of applied entries a millisecond, and as much more as its new entries cost it, so that a laggard gains
on any log. In the same runs no turn after a pause then sent over 420 kB. The price, in the simulator, is that three members 120 ms away
fetch 16 MB in 1.25 s, not 0.65 s. A smaller window was only reasoned about: it would not stop repeats, and would slow a distant log always.

**A cart of tiny fields.** The 16 MiB limit was thought to bound the work on one key. It admits 1.8 million
fields. With nine nodes on two cores, `HGETALL` of those took 12 s, and after a few strong `HLEN`s and a `DEL` four
nodes were silent and strong requests on other keys were refused. Slicing such work into many events
would remove the stall, but needs a stable view of the key between them; that was only reasoned about.
A second limit, of 65,536 elements, was chosen: `HGETALL` then took 0.14 s and `DEL` 0.7 s, which can
still cost an election.
