# Moving shards

**Problem.** Founding a group again needs its *whole* roster, since any member may hold the only copy of a write. Once rosters
change, a machine on an old disk also has an old roster, and three such could found a rival group.

Nothing here was timed against an alternative; the options were reasoned about, and the choice was tested.

| where the rosters live | |
| --- | --- |
| A Raft group in each region, which a founding must write to first | That group's own roster must move, and it can lose its history like any other. It adds a way for a cut-off region to be blocked. |
| A key in the store | Needs a key that clients, `SCAN` and backups all avoid. |
| **Numbered maps, agreed in the first shard's strong log and copied to every disk** | No new group. Each frame carries its sender's number, so any contact with anyone exposes an old map. |

The third is safe because of four rules, all in `consensus/move.go`. A leaver stays in the roster until the group has committed that
it is no longer needed. A newcomer gets a vote only when a majority has the map on disk. A founding needs every answer to
be from the same roster. And a founding on mostly restored disks first hears from both other regions, which it had to do before serving anyway.
What remains is the case of [a rollback that leaves no trace](rollbacks.md).

**No cancelling.** We began with "a move is from one machine to another, and can be called off". A leader with an older map
could then give a vote to a machine that the cancelled map had forgotten. So a move only goes forwards: if the newcomer dies it
becomes a leaver too, and another is chosen.

**No learners.** Raft's learners would have put a second kind of member into rejoining, founding and witnessing. Instead the newcomer
copies a follower's state before it asks to join. To the protocol that is just an old disk, which it already handles.

**Placement** is greedy. Deriving the whole ring again would keep the fewest pairs of machines that share a shard, but moves nearly every
replica for one new machine. Growing a region from 30 to 60 machines, with 120 shards, takes 180 moves, the least possible, and leaves 110 such
pairs, against 120 for a fresh ring and about 330 at random (`go test ./internal/model/placement -v`).

**What the simulator found.** A leaver lost its vote while it still had strong writes to publish, and they ended `UNKNOWN` with no fault
in the run (seed 17). Leavers now take on nothing new, get a second's grace, and pass what is left to another replica.

**What a review found**, that 200 random seeds had not. We had asked the other regions only when *most* disks were suspect; with one
empty, one rolled back unnoticed and one that slept through the move, an old roster founded a rival group and lost a write. Now one
suspect disk is enough to need word from the other regions or the whole of this one. Also: a move stuck when all three holders were
leaving; empty newcomers counted as lost history; removed machines voted living ones dead; and a machine that could reach only other
regions was buried and revived twice a second. Each has a script in `internal/harness/sim/moves_test.go`.

**Not built:** splitting shards, and changing the number of copies in a region.
