# Peer connections

**Problem.** Elections and rejoins wait on the first frames after a restart or a cut. TCP left alone is slow
at both: it learns of a dead peer only by writing to it, and its retries back off to two minutes.

**Choice.** One connection for each direction, dialled on demand, with frames dropped when they cannot go.
Sharing one connection would halve the sockets, but needs a rule for simultaneous dials (reasoned).

- A goroutine reads each outgoing connection only to see it close, so the first frame for a restarted peer
  goes down a new one. Dials repeat every 20 ms while there is something to send. Measured: the worst of 20
  restarts was reached 18 ms after it listened.
- Unacknowledged bytes end a connection after 2 s (`TCP_USER_TIMEOUT`), and a dial after 1 s, so no back-off
  grows. Measured with a firewall rule that dropped everything, in a network namespace, one run each:

  | cut lasted, s | 0.7 | 1.7 | 3.3 | 9.4 | 25 | 62 |
  | --- | --- | --- | --- | --- | --- | --- |
  | first frame after the heal, s | 0.73 | 0.50 | 0.94 | 0.96 | 0.48 | 0.77 |

  A ten-minute cut was not run. After 2 s the sender is in the same state however long the cut lasts.
- At first `Send` only queued, and a goroutine for each peer wrote, to keep system calls out of the core (reasoned).
  [Measuring](write-latency.md) overturned that: without TLS, `Send` now writes a small frame itself if none is waiting.
- Under TLS every frame still woke that goroutine, since Go's TLS fails for good after a short write. The socket beneath it now takes all of a write and keeps
  what the kernel has no room for, so both kinds of connection have one path. At 6,000 requests a second on seven crowded cores, in three alternating runs,
  nine nodes used 3.83, 4.06 and 4.26 cores before, and 3.67, 3.91 and 4.01 after.
