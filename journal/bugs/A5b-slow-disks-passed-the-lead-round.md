# A5b: slow disks passed the lead round, and kept another region from recovering

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, with every disk of `us` and `ap` taking 0.7 s to sync, `eu` needed 34 and 45 s to serve after a reboot. In a mix of slow disks, laggards and cut links it had not after 150 s.

**Cause.** A leader whose disk is slow hands over to a follower that is not unwell, and a slow disk with little to write is not. So the lead moved every two or three seconds.
A recovering region asks its question again at each new term of either other region, and a slow quorum needs about as long to answer.

**Fix.** A leader whose own disk and whose quorum are both slow keeps the lead for ten times the log's `Slowness` after it got it. One whose disk has hung, or that is leaving, does not wait.

**Test.** `TestARegionRecoversWhileAllDisksOfBothOthersAreSlow`, which failed without the fix. The first two runs now take 9 and 8 s, and the third recovers too.

**Cost.** Such a leader is also later to hand over for any other complaint, such as a full disk or being stopped: by up to 9 s at 0.3 s a sync, and 30 s at one second.
