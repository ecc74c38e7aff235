# A shard's last machine in a region goes on alone

**Problem.** When two of a shard's three machines in a region were dead, its stream stopped. The other regions' frontiers then stopped for that whole region, so none of its fresh tokens worked abroad,
and its checkouts failed on every shard: 41 of 46 in one run ([A1](bugs/A1-stopped-shard.md)). On 180 machines a second death within ten minutes of a first is routine.

**Why it can be mended.** Machines seldom die at once. Fifteen seconds after the first death the log gives that machine's vote to nobody, so each of the other two is in every quorum, and can prove that it has every acknowledged write.

| option | verdict |
| --- | --- |
| Wait for a third machine on every write | It costs the 10 ms limit, and a new role that must fail over |
| Name recent shards in the token | New formats and reveals out of order, and one client that depends on a lost write brings the outage back |
| Pass the stopped shard abroad | It refuses that shard's keys to clients of healthy regions. Kept only as the operator's `release`, for deaths at the same moment |
| The survivor founds the log again as its only voter (built) | It ships the last writes, closes time and receives streams. It refuses causal and eventual writes, which must be on two disks |

Strong writes go on. They are durable in the strong log, and a publication that is lost with the lone disk is made again by the sweep, as after a region's loss.

**What the first prototype missed.** It had 47 lines, and its model had no disk that goes back. Reading it against the rules of recovery found three holes, each now a script or a unit test with a mutant.

1. *The other two are a proven majority.* If both return in a cut while the lone voter has rebooted or is said to be off, rule 1 started the log again on their disks, with no doubt and so no reconciling.
   A strong write that had been published alone was then missing from a causal read with its token. Now a vacant slot is marked when either voter may go alone, and beside such a mark
   any bootstrap in which one of the two is not sound goes through the register.
2. *A lone voter renews its own standing.* Struck while only cut off, it would go on answering tokens. It is a quorum, so like any other it is struck only as powered off. The register lists its one host.
3. *A copy that ends in the joint change proves nothing either.* The voter commits alone until it has applied that change, so the newcomer can lack committed entries that come after it.

| how a voter knows that the other may go alone | verdict |
| --- | --- |
| Always assume so | Every cluster of three machines a region would get the new wait in a cut, for no gain |
| Ask the shard map whether the region has other machines | A machine that was away may have an older map than the one that went alone |
| A bit in the vacant ID, which both voters have committed (built) | Exact, and logs of data folder 10 have no such bit |

**In a move, and after a restart.** The register orders every way of going on without the survivor, so neither an old roster nor its own restart matters. One thing does not go through the register: a bootstrap of all three that it has promised, and whose entry it lacks.
So a member that has restarted or promised goes alone only if its log is as late as its promise. Whoever returns first, or a newcomer that has finished its copy, joins by one joint change that leaves the third slot vacant again.

**Results,** simulated with six machines a region. The survivor leads 1.3 to 1.4 s after the second death: one second that lets a restart pass, a round trip for the generation and one for the founding, and an election.
Checkouts and tokens work from then on. Writes resume 0.1 s after a machine returns.

**Cost.**

- If the lone voter then dies or reboots too, the other two wait for it, though they are a majority. A strike ends that and loses no acknowledged write.
- In a region with spare machines, this now waits for the heal or `trust-disks`: one machine has long been away, a second reboots, the region is cut off, and the first returns. `strike --powered-off` of the second no longer ends such a wait.
- A member that is out of room does not go alone. At first it did, and a leaver with a full disk took a shard from a leader whose disk had only stalled for three seconds.
  To bar every member that is unwell was wrong: a survivor whose neighbours have all died calls itself so, and then never went on.
- Nor does one go alone beside a member that it hears, until that has answered. A pause of half a second beside a 2 s laggard had been enough. A lag that begins suddenly still looks like a death.
- It needs the strong log, so it cannot begin in a cut. A shard that is slow, and not stopped, still delays its region's exports.

**What a second reading found.** Each is a script in `lone_voter_loss_test.go` that failed first. Seeds had found none of them.

| history | harm | rule |
| --- | --- | --- |
| The survivor's log ends in a write that the other voter never got. It shows that, and its disk is lost | A causal read went back, for one lost disk | It serves only once another region has its last inherited write. That costs one report, and nothing if it saw the write committed |
| The lone disk is lost, the other two have rebooted, and the operator truly vouches for them while the region reconciles | A causal read missed a strong write in its token | A rebooted disk that missed a lone founding is behind, so no word counts for it |
| The same, after their founding was entered in the register but never written | The register took both for up to date | It lists as founders only disks that were not behind |
| The lone voter reboots, is trusted, and both others return with proof | The old log was ranked first, and status asked for a disk to be emptied | A trusted log counts as the limit if its founding follows the proven one's |
| A returning machine needs a snapshot, as it always did, since a lone voter kept no log | It joined first, so the shard and the region's checkouts stopped for the whole copy | It copies first, and the lone voter keeps its log as in a move |

Refusing only the inherited keys was weighed and dropped: reads outside the core would need the list, for a wait of one round trip.
A wrong guess: a deposed voter's uncommitted write, revived when the lone disk is lost, forks nothing, since reconciling compares the streams' last writes.
With `--moves` the seeded fault had never made a lone voter, because machines were replaced before they lost their votes. Naming the fault now delays that.

**Deaths at the same moment** leave nobody who can prove what was acknowledged, so somebody must be refused. `tidemark release SHARD REGION` lets the operator choose the stopped shard's keys everywhere over the region's checkouts.

| how a release ends | verdict |
| --- | --- |
| A second command, or the planner, takes it out of the map | One that is forgotten would pass the shard in every later cut |
| It carries the time at which it was given, and holds while the stream is closed below that (built) | Nothing to undo, and a region that was away finds it in the map even when the origin has fallen silent |

**Tests.** `release_test.go` and `lone_voter_test.go` in the simulator, `alone_test.go` in recovery, and the seeded fault `lone-voter`. The mutants' names begin with `lone-`.
