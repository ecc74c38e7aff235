# L12: A voter that had been left out vouched alone

**Found by** the review of 0b1e928.

**How it showed.** C was away and lost its vote. B was cut off, C returned, and an operator struck B or trusted the other two, which took a write. Then A came back on an empty disk or a snapshot while C was away.
B's log still said that it was in every quorum, so B and A went on without the write.

**Cause.** B cannot tell "A was rebooting" from "I was cut off, and A has been restored since". Nothing on those two machines differs.

**Fix.** Leaving out a voter beside a vacant slot is a [founding](L1-abandoned-log.md), and so is vouching alone. Both go through the register, so of the two only the first succeeds. Without the strong log, a voter is left out
only on the word that it is powered off, and a voucher must have stayed up. A promise to a bootstrap that fills the slot also ends a member's right to vouch alone.

| option | verdict |
| --- | --- |
| No vouching beside an empty disk | Tried. A snapshot still loses the write, and a new disk beside a dead machine waits for nothing |
| Leave out a voter only if it is powered off | If A's disk is lost, nobody knows that B was such a voter. It also leaves [A11](A11-death-beside-a-reboot.md) to an operator |
| Lapse after some seconds of silence | Every real reboot is longer, and it rests on a clock |
| The register (built) | Exact, and needs the strong log |

**Tests.** `TestAVoterThatWasLeftOutLearnsOfItFromTheStrongLog`, `TestInACutOnlyAVoterThatIsPoweredOffIsLeftOut`, `TestAVoterThatWasStruckWhileCutOffLosesNoWrite` and `TestAVoterThatWasTrustedAroundWaitsForTheThirdMachine`.
Scripts that left a voter out *in a cut* now do so before the cut, or with `--powered-off` if its process has ended.

**Cost: A11a, a known issue.** A reboot beside a long-dead machine now waits for `trust-disks` while the strong log is out of reach. In a cut that cannot be helped, since the two cases above look the same there.
With one other region away it could be: a founding would have to reach a majority of *each* other region, and a voucher could then ask either. That is not built.
In a cut, `trust-disks` alone no longer goes round a voter beside a vacant slot.
