# A66: a restore does not end beside a move that waits (open)

**Found by** a tester who once saw such a restore wait for over 100 s, and then shown on real processes.

**How it showed.** `us-1` had been down for 17 s when `us-2` was drained. `restore --stopped us-1` wrote everything, and then waited for `us-3` and `us-4` until it was interrupted. The nodes that were asked had every key.
In another run, `us-2` was taken back and `us-1` drained in its place, as `status` advised, and the restore ended within five seconds. To take `us-2` back was not enough.

**Cause.** A restore [waits for every running node that believes it holds a shard](L5-restore-straggler.md). A move gives its newcomer no vote while another of the shard's machines is away, and without one it gets no log, so it cannot confirm anything.

**Why it is left.** The restore could excuse a replica that has no vote. But one that has not heard of its vote looks the same, and might then catch up to a point before the restored keys, and deny them.
To tell the two apart takes a new question to the shard's leader. That was only reasoned about: a mistake there would bring back L5, which was a wrong answer, and this wait loses nothing.

**Test.** `TestANewcomerWhoseMoveWaitsConfirmsARestore`, marked as known to fail.
