# Refusing until the disks are proven

**Problem.** A region whose volumes were restored from snapshots during a cut answered stale: 2 of 300 seeds, and a script of fifteen lines.
The simulator excused those answers, so most runs looked clean. We had spent [two attempts](rollbacks.md) on the case, and every fresh look had found another hole.

**The wrong guess** was the requirement. We took it as fixed that a region which reboots whole in a cut must serve unaided. From inside, that region and a
restored one are the same bit for bit, so any rule that serves the first gives wrong answers in the second. A right answer comes before availability.

| option | verdict |
| --- | --- |
| Provisional tokens (built; last at d77a6e2) | Caught most stale reads. Cost tokens of 64 characters, refusals after honest restarts, and four listed ways to be stale |
| `volume_snapshots`, for the operator to choose (built; the same) | Safe only if set, and then a restart of processes blocked as a reboot does |
| Always refuse, unless a memento proves the disks or an operator vouches for them (built) | One rule, never stale. A region that *reboots* in a cut needs one command |

**Choice.** The third. Provisional tokens, anchors, the frontier's gaps, the seal and both grace periods went, and so did the oracle's excuse.
On real processes a region serves 0.4 to 0.6 s after `trust-disks` (`go test -tags outages ./test/outages -run PowerLoss`, single runs).

The cost on `shop`, with the other mends of the time, does not show above the noise. In the one pair of three that was quiet for both, d77a6e2 and 863c842 had a write p99 of
9.5 and 9.2 ms at 400,000 ops/s, and did 24,600 and 25,200 operations a CPU-second (`scripts/benchmarks --rates 200000,400000 --seconds 12 load`). The second pair had 11.0 and 10.4 ms. The first ran on a starved host.

## What the other regions must say

Each step below was found by a script or by reasoning, and has a mutant.

- **Both must answer.** With one answer, a writer of "new" read "old" in a healthy region: the silent region was the only one with the write.
- **An answer follows a commit.** Otherwise a deposed leader, which lacks the last batch, can answer for its region.
- **That commit is a fence.** A batch from the lost history may still be crawling over the link. Taken after the answer, it would give one region a write that its origin
  had been told did not exist. So a stream has an epoch, and the fence refuses all from the old one.
- **A question can arrive late**, after its asker has resumed on an operator's word, and fence off the new epoch too. The asker then begins another.

## A false word

An operator can be wrong, so we made that as cheap as we could without bringing the special cases back.

- `trust-disks` carries the operator's clock as a floor for timestamps. Restored machines often have restored clocks, and their new writes would otherwise bear times that the others had closed.
- It does nothing for a disk that is empty or behind its memento.
- If the new epoch collides with closed time all the same, the shard stops in that region and says so. The old code copied tables both ways to mend this, and that repair
  had lost writes in four ways. We chose the clear refusal.
