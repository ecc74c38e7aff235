# L4a: a suspension that nobody witnessed (partly open)

**How it shows.** A virtual machine is suspended with its clocks, with a write in its socket that the client then repeats elsewhere. Its peers are all restarted meanwhile. Resumed after the id is forgotten, it runs the write again.

**Cause.** [The fix of L4](L4-late-attempt.md) needs a witness: a clock of the machine's own, or a peer's process that heard it before. Here there is none.
To the node this is the same as its peers' restarting just now, with wall clocks that are ahead.

**Fix, in part.** Witnesses are handed on. Each frame tells what the clock of one silent neighbour must read by now, and a process that has never heard that one takes
the reckoning for its own (`peers/lapse.go`). It is a lower bound, so it can restart no node whose clock has kept time. Peers may now restart in any number, one after another.

**What is open.** If all of its peers are down at one moment, no process is left to tell. Nor is a peer told until the machine has been silent for a second, and a few frames have come.
These would close the first, and were considered by reasoning only.

- *Restart when a new peer's time is far ahead.* A region that reboots with fast clocks would then restart both others, as in a power cut. Doing so only if no older peer answers soon is narrower, but a wrong wall clock could still take the proof from the last machine that stayed up, and two machines suspended together would vouch for each other.
- *Restart when a new peer has run for longer than its last process has been silent.* That misses peers that restarted lately, and an old machine that returns under a name now in use would restart all its neighbours.
- *Keep the reckonings on disk.* A saved one misses the time since it was saved, so every node would have to write them every few seconds, also at rest.
  That is sound as far as it goes, and was not built.

**Tests.** `TestAMachineThatWasSuspendedWhileAllItsPeersRestartedDoesNotRepeatAWrite`, with the mutant `hearsay`.
`TestAMachineThatWasSuspendedWhileAllItsPeersWereDownTogetherDoesNotRepeatAWrite` is expected to fail.

**Cost.** 18 bytes more in each frame.
