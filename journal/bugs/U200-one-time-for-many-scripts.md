# U200: Scripts that ran one after another got the same `TIME`

**Found by** an independent test of the [series](../bare-strong-commands.md), on real processes.

**How it showed.** The usual sliding-window limiter names each request by `TIME`. With a limit of 10 it admitted 100 of 100 calls that were pipelined on one connection, and its set had 2 members.
It did the same for 100 calls at once on 100 connections, in version 5 too.

**Cause.** A script's time was its entry's reading. All the steps of a series share an entry, and so do commands that reach the leader together.

**Fix** (`agreed/script.go`). A strong log keeps the microsecond after its last script's time, and gives the next script that if the reading is no later. Scripts with no key do the same on their replica.
If the reading is over a second earlier, as after wrong clocks have been corrected, the time follows it. Otherwise every window would stand still until the clocks had caught up.

The log's own clock also rises, and would need no new state. But it can be ahead of the wall clocks, and then stands still for as long.

**Tests.** `TestEachScriptGetsALaterTimeThanTheLast` got six equal times and two earlier ones without the fix. Both of the tester's scenes now admit 10.

**Cost.** One more stamp in the header, from version 6. An entry of version 5 must replay as it ran, so scripts there still share a time. Different shards count apart, and can give equal times.
