# D5: An absent region filled the others' small disks

**Found by** an independent test of the limits, on volumes of 2 GiB.

**How it showed.** A minute into a cut, the other six nodes said that their disks were full, with a third of each in use. They refused every write until the heal.

**Cause.** Once a disk was no longer roomy, each stream was bounded by a fixed 4 GiB, which such a disk never reaches. The logs that are kept for a member that lags had fixed bounds too.

**Fix.** Backlogs and logs each get a sixteenth of a disk that is not roomy (`host/shares.go`).

**What failed.** That alone left the case as it was, for two more reasons.

- The leader read all that it was about to shed, in the core. Its lane stalled, it handed over, and the next leader waited 2 s and did the same. `TrimPoint` now reads 256 KiB, and estimates the rest by time.
  On a large disk it would have read hundreds of gigabytes.
- Shedding made the disk roomy, so the backlog grew again, to no purpose, and the garbage of each round filled the disk. The bound now stays for ten minutes, and garbage is freed at full speed for a minute each time that room runs short, [if there is a backlog](../bytes-on-the-disk.md#a-disk-at-a-quarter-free).

**Cost.** A region that is away must copy whole shards sooner, if the others' disks are small or were short of room in the last ten minutes. On such a disk, a machine that refills under a heavy load may need a second snapshot.

**Tests.** `TestWhatIsKeptForOthersCannotFillADiskOfAnySize`, `TestALongBacklogIsShedWithoutBeingRead` and `TestADiskThatIsShortOfRoomKeepsLittleLogForAMemberThatLags`.
