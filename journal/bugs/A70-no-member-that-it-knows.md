# A70: Machines that were away while all the others were replaced did not rejoin

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `ap` was stopped, the six machines of `us` and `eu` were replaced under new names, and `ap` was started with its old files. It stayed apart until it was restarted with the present configuration. Nothing was lost or wrong.

**Cause.** A node called only the machines in its own map or file, and admitted only those in its map. So no later map could reach it.

**Why it was first left.** A machine that was added and removed while the node was away has as good a certificate as a present member. But the node already believes the six that were removed meanwhile.
So its real rule is to believe whoever has been a member, until it hears of the removal. A certificate does not show that much, since one is made before a machine is added. The key of the digests does: only members learn it.

**Fix.** A caller's hello gives its address. If the map still lacks the caller a second later, the node asks it for its identity, and then asks the members of that map (`identity/successors.go`). It takes the map, with no restart, if:

- no other region that it knows answers, so a node in a working cluster takes nothing this way;
- most of some region have the map, each with its own certificate and the key, and none is known to be removed;
- it would have taken the map at a start with the present configuration.

| other option | verdict |
| --- | --- |
| Refuse to remove the last machine that an absent one knows | Removal is how a stolen machine is shut out, and a dead one brings no map either |
| The caller sends its whole identity whenever it is refused | That happens for a moment at every `add`, and the receiver would not set the pace |

**Tests.** `TestARegionThatMissedTheReplacementOfAllOtherMachinesRejoins`, now on real processes, since the simulator has no hello. `TestANodeTakesItsSuccessorsMapOnlyFromFormerMembers`, with the mutant `successors-secret`.

**Cost.** One optional field in the hello. A caller with a good certificate and the cluster's id can make a node ask its peers one question a second. Both ends need this release, so `status` keeps its advice to restart.
