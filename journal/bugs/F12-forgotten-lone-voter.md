# F12 (K13): two machines served beside a lone voter

**Found by** reading, and shown on real processes by an independent test.

**How it showed.** A lone voter was cut off, two regions went back to before its founding, and the operator struck it as `status` advised.
The shard's other two machines took a write. The lone voter then answered a causal read with that write's token from its own copy.
In the simulator the two groups also failed to join at the heal.

**Cause.** Only the register said that the other two were behind, and it had gone back with the strong log.

**Fix.** The strong log could go on only by giving up the lone voter's copy, and its history already lists such machines. So no format changes.

- While such a machine is silent, it is taken to have gone alone if it could have. The others' proofs then count for nothing, and it counts as a quorum.
  They wait for it, or for `strike --powered-off`, and then reconcile.
- A member that knows this does not offer its register to one that may not.
- A lone voter that finds its founding missing from the register enters it again, since the list forgets it once it has rejoined the strong log.

Doubting the register after every recovery of the strong log was weighed. It would also stop groups whose silent voter had taken part in that recovery.

**Cost.** In a region with spare machines, a machine that both logs must give up now needs `--powered-off`, as after a power cut of the whole
cluster from which it does not return. `status` asks for that.

**Tests.** The two that begin with `TestALoneVoterThatTheStrongLogHasForgotten`. The last two rules come from reasoning, and have no script of their own.
