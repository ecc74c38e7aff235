# L4: an old attempt ran after its id was forgotten

**Found by** the review of 0b1e928.

**How it showed.** A client sent a write to a paused node, repeated it at another, and got its answer. The node woke half an hour later, read its socket
and ran the write again: an `INCR` counted twice, and a strong `SET` undid a later one.

**Cause.** A request's time counted from when a core first saw it. Nothing bounded its wait in a socket, in a frame, or in the queues of a process that stood still.

**Fix.** One bound, `peers.LongestDelay`, of two minutes, measured on monotonic clocks alone.

- A core whose clock jumps by more has *lapsed*, and its host starts a new process before any other event. That is rid of sockets, submissions and queued frames alike.
  The host adds the time for which Linux says that the machine slept, and opens the clients' port only once the core runs.
- Each frame already echoed its receiver's clock, which bounds its age. An older one is dropped.
- A node reckons each peer's clock from its last frame, and ignores a frame that is behind that by more than the bound. Its echo then shows the sender that its clock has stopped, and the sender lapses.
- A frame also says how many its sender has had from the receiver. A process that has sent fewer was resumed from a snapshot, and lapses.
- A lapse wipes the memento, since a snapshot of memory would bring back a matching one.
- Ids are kept for 18 minutes, not 16, so that a repeat at the fifteenth can still use its minute and meet one such delay. That has [since become 20](L4b-several-delays.md).

Refusing writes for a few seconds after a jump was tried first. It missed all that was already submitted. Wall clocks were left out because one that is set right would restart its node, and a fault in the time service all of them.

**What is left.** Several delays in a row were [L4b](L4b-several-delays.md), and a wait behind others on a connection [L4c](L4c-behind-others.md). Four more were [L4d](L4d-waits-that-were-not-counted.md).
A suspension that no clock of the machine counts, or a resumed snapshot, [needs a witness](L4a-suspended-with-no-witness.md). A snapshot under two minutes old goes unnoticed if it has sent as many frames as its original before it hears a peer.
A wait on the client's side of the socket cannot be seen.

**Tests.** `TestAnAttemptAtAPausedNodeIsNotAppliedAgain` on real processes, the scripts in `internal/harness/sim/latewrite_test.go`, three in `internal/core/peers`, and `TestAProcessThatWasAwayLeavesNoProofOfItsDisk`.
The mutants are `paused-process`, `lapsed-memento`, `stopped-clock`, `overdue-frame` and `resumed-snapshot`.

**The first case, again.** At 376e02e a real node was stopped for 32.5 minutes with 16 `DECR`s in its socket, which were repeated elsewhere. All 16 counts were 9 after it woke, where they had all been 8.
That shows less than it did, since ids now last 20 to 40 minutes and these may not have been forgotten. The first test above has a pause that outlasts them.

**Cost.** Eight bytes more in each frame, and an eighth more `ONCE` records. A pause or stall of over two minutes counts as a reboot, so a region whose machines all have one waits for the other two.
A link that lags by over two minutes is a cut.
