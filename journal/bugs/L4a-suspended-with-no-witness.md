# L4a: a suspension that nobody witnessed

**Found by** a developer who was making or attacking a related fix.

**How it showed.** A virtual machine is suspended with its clocks, with a write in its socket that the client then repeats elsewhere. Its peers are all restarted meanwhile. Resumed after the id is forgotten, it ran the write again.

**Cause.** [The fix of L4](L4-late-attempt.md) needs a witness: a clock of the machine's own, or a peer's process that heard it before. Here there was none.
To the node this is the same as its peers' restarting just now, with wall clocks that are ahead.

**Fix.** An id ages only while most members of its log run. So one of those is made a witness, or the attempt goes no further (`node/clock_record.go`). No wall clock is used.

- Each frame tells what the clock of one silent neighbour must read by now, and a process that has never heard that one takes the reckoning for its own (`peers/lapse.go`).
  It is a lower bound, so it can restart no node whose clock has kept time.
- Each node saves its reckonings every ten seconds, and when it hears a new process. Its successor starts from them. What it misses while it is down, the members that ran have counted.
- A node that holds none of the shard is heard only in its region, which may be down while the strong log ages. It forwards a write with an id only to a process that knew it before the write began.
- A process that no peer has yet heard has no witness, so a write with an id that it took before then is refused.

Restarting when a new peer's wall clock is far ahead was rejected: one machine that rebooted with a wrong clock would restart all its neighbours.
So was dropping every attempt whenever a new process is met, which would fail writes all over the cluster at each restart.

**What is left,** by reasoning only. The last two rules count from when the core reads a request, so they rely on a machine that wakes reading its sockets before it has made new connections to its peers and had an answer.
A restart of a witness forgot up to ten seconds, which [K19](K19-late-attempts.md) cut to one. Peers that all restarted every 1.1, 1.4, 1.7, 2 and 2.4 s were then tried in the simulator, and no write ran twice.
`TestAMemberThatWasSuspendedWhileItsPeersRestartedEveryMomentDoesNotRepeatAWrite` keeps one of those runs.

**Tests.** The six with `WasSuspended` in their names, in `internal/harness/sim/latewrite_test.go`. The mutants are `hearsay`, `saved-reckonings`, `new-process` and `never-heard`.

**Cost.** 18 bytes more in each frame. A new row in the log store, which goes with another write every ten seconds, or by itself at rest.
At first it always went by itself, which made a write late in `TestASlowDiskCostsAWriteWithAnIDNoAttempt`.
A write with an id gets `OVERLOADED` if it reaches a process in the moment before any peer has heard that, or must be forwarded to a process that has started since it began.
