# Delay and faults in the local cluster

**Problem.** `tidemark dev` must add 40 to 160 ms between regions and break links and clocks on request.
The delay sits inside every latency figure, so its error and its CPU cost matter. A fault must hold on a
node that is paused or restarts, and must be out of reach in production.

**Where the delay lives.** At the receiver, above the transport (reasoned).
A proxy process would double the system calls for each frame. `tc netem` needs root. Holding frames at the
sender would freeze or lose those "in flight" when the sender is paused or killed, which no network does.

**How a fault reaches a node.** One page of shared memory, inherited from the supervisor (reasoned).
The first plan was a control socket with acknowledgements. But a paused node cannot acknowledge, and on
waking could read frames before it read the fault. A store to shared memory is in force everywhere at once,
and a node that `dev` did not start has no such page and no code path that looks for one.

**Sleeping.** Measured lateness of 500 sleeps of 1 to 4 ms on a shared 32-core machine:

| | p50 | p99 |
| --- | --- | --- |
| `time.Sleep` (an idle runtime polls in whole milliseconds) | 584 µs | 1,091 µs |
| a timerfd in the network poller (chosen, on Linux) | 62 µs | 218 µs |
| the whole delay line: 10,000 frames delayed by 20 ms | 73 µs | 232 µs |

No frame was early. A frame's due time is worked out from the delay now in force, so `heal` frees a lag's
whole queue at once, in order.

**A hung disk** is a file system, under the two stores, whose writes wait while the board says so. Reads go on, as they do
from the kernel's cache, and the process can still be killed, which one that waits in the kernel sometimes cannot.

**What this does not model.** A cut drops frames but leaves TCP connections up, so it heals faster than a
real one (see [peer-connections.md](peer-connections.md)). Bandwidth is not limited.
