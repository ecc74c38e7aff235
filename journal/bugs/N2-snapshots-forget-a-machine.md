# N2: A strong write was lost though a new machine had it

**Found by** reasoning, in [L1v](L1v-earlier-map.md), which called it beyond any rule. An independent test of recovery showed it on real processes.

**How it showed.** A tenth machine was added, and took a strong write. The first nine booted from earlier snapshots, and recovered without it. A strong read gave the older value.

**Cause.** A recovery asked only the machines that its map named. The nodes' configuration named the tenth all along.

**Fix.** A strong log makes no recovery that may lose entries until each machine that is in the configuration, and not in the map, has said that it has nothing of the log.
If it has a later map, the node takes that as it would at a start. The machine then takes part, and its write is kept. This needs no new version.

**Cost.** After a power cut of two regions, a machine that is configured, has not been added and is switched off holds up every strong log. `status` names it, and a strike or `trust-disks` ends the wait.
If the configuration goes back with the disks, nothing names the machine. Only the write's token is then [refused](R2-token-of-a-lost-write.md).

**Test.** `TestSnapshotsFromBeforeAMachineWasAddedWaitForIt`, with the mutant `unlisted-machine`. `TestSnapshotsFromBeforeAMachineWasConfiguredWaitForIt` shows what stays, and is marked as a limit.
