# L4a: a suspension that nobody witnessed (open)

**How it shows.** A virtual machine is suspended with its clocks, with a write in its socket that the client then repeats elsewhere. Its peers are all restarted meanwhile. Resumed after the id is forgotten, it runs the write again.

**Cause.** [The fix of L4](L4-late-attempt.md) needs a witness: a clock of the machine's own, or a peer's process that heard it before. Here there is none.
To the node this is the same as its peers' restarting just now, with wall clocks that are ahead.

**What was considered,** by reasoning only.

- *Restart when a new peer's time is far ahead.* A region that reboots with fast clocks would then restart both others, as in a power cut. Doing so only if no older peer answers soon is narrower, but a wrong wall clock could still take the proof from the last machine that stayed up, and two machines suspended together would vouch for each other.
- *Restart when a new peer has run for longer than its last process has been silent.* That misses peers that restarted lately, and an old machine that returns under a name now in use would restart all its neighbours.
- *Keep each peer's clock on disk, or in the logs.* It needs a time that survives reboots and trusts no wall clock. The age of the `ONCE` ledger is one, but a request would have to carry it from the client, which changes the protocol.

**Test.** `TestAMachineThatWasSuspendedWhileAllItsPeersRestartedDoesNotRepeatAWrite`, which is expected to fail.
