// Package recovery decides how a Raft group that has no leader gets one again. It is pure: Decide is a
// function from the members' answers to an action, which package consensus carries out.
// Read docs/recovery.md first, for the design and an example.
//
// # Why Raft alone is not enough
//
// Raft assumes that a disk never goes back, and no disk can show that it has not. So a voter ID lives only as
// long as its process. A machine that restarts takes a new ID, which the leader swaps in for the old. If too
// few old IDs are left to elect a leader, the group is recovered.
//
// # A recovery
//
// A recovery is one round of Paxos whose value is a whole log. The member with the best log picks a term
// above all that it has heard of, and asks the participants to promise it. A member promises only if its ID
// and its log are still as it answered. It then takes a new ID, so the old group has lost its vote, and
// records the term on its disk. With every promise in hand, the proposer appends an entry that makes the new
// IDs the voters.
//
// That loses nothing if every quorum which the group can have had includes a participant whose disk is
// proven, meaning that it is known to hold all that its machine ever acknowledged. The best proven log then has
// every committed entry, by the argument for Raft's own elections. The old group can commit no more, since each of
// its quorums lacks that participant's old ID. And any earlier recovery had that participant's promise, so
// its term is lower and its log can never be chosen over this one's.
//
// # The rules
//
// A group is recovered when one of these holds:
//
//  1. The members that are absent or unproven are fewer than a majority. Every quorum then has a proven participant.
//  2. A proven participant's log shows that one of three voter slots is vacant, so that it is in every quorum.
//     With the other voter, the slot stays vacant. With the machine whose slot it is, the other voter is left out.
//     The two voters never change while the slot is vacant, and neither may have promised a recovery that needs neither.
//  3. Every member takes part. The best log is then the best that is left anywhere, but it may lack entries whose
//     every copy went back. The recovery entry carries that Doubt to the state machine. If the disks that are empty
//     or known to have gone back could be a quorum, an operator must first give up the ones that they replace (see lost.go).
//     So the members first look for signs of that, in the other regions and in the other logs on their disks (see check.go).
//  4. No other rule holds, and a proven member is in every quorum: it is the only voter, or is beside a vacant slot that is marked
//     to allow this. It becomes the lone voter. Its log takes no client's write that would have to be on two disks.
//
// A disk is sound if it is proven, or if an operator has trusted it. A lone voter is a quorum that rule 1 does not count
// on, and may have committed entries that nobody else has. So:
//
//   - A copy of its log proves nothing, and no operator's word makes up for having missed the recovery that made it.
//   - While the best sound log has the mark of rule 4, and one of its two voters is not sound, any recovery is unclean.
//   - The same holds while that log has an earlier release's in-sync set, with a member that is not sound.
//   - A strong log that has given up a silent machine's copy may have lost the record of that machine's going alone.
//     The machine is then taken to have gone alone, if it could have.
//
// Only groups that have machines outside their roster use the mark. Where every machine has every shard, a lone voter
// would have no other shard to spare.
//
// In a move, rule 1 does not count a newcomer that the best log shows never to have had a vote. A promise of a later recovery
// casts doubt on that, unless its proposer takes part with proof, and so shows that it never wrote the entry.
//
// An operator can stand in for a proof. Trusting a disk makes it count as proven, and striking a machine
// excuses its absence under rule 3. Either way the Doubt is recorded as it stood without the operator's word.
// A strike does not say that the machine has stopped, so those that are struck must be too few to form a quorum,
// or the operator must also say that they are powered off. A host whose name is now on another counts among them: it could be
// put back with its proof, and could not tell that from a restart. A name that is back on the same host has no such predecessor.
// Nor does a strike cover what the machine may have committed since the order (see strikes.go).
//
// # Unclean recoveries
//
// Some recoveries make a claim that the members' disks cannot bear out alone. Each of these is unclean:
//
//   - One with a Doubt that no word has ended. It may not have heard of earlier recoveries, with higher terms.
//   - One that leaves out a voter beside a vacant slot. That voter goes on believing that it is in every quorum.
//   - One by rule 2 in which no other disk is sound. The voucher may be such a voter.
//   - One by rule 4, and one that such a recovery may have come before.
//
// An unclean recovery of a regional log is entered in a Register, which the strong log keeps, and only if no other has
// been entered since it was decided. Its term is of a generation that the register gave out to it alone, before anyone
// promised it. So of two histories the later has the higher terms, whatever any clock said, and a member that has
// missed an unclean recovery can be told so. A voter can be left out with no entry in the register only on an
// operator's word that it is powered off, and so a voucher by rule 2 must also have stayed up.
//
// A strong log has nobody to keep its register, and a register may itself be lost. So each log's History lists the
// unclean recoveries that it comes after. If the best log's does not list another participant's, terms cannot rank the
// two, and the group waits. So it does if a participant's regional log has seen an unclean recovery that the best log
// does not list.
//
// # Leftovers
//
// The roster comes from the shard map, which may itself be of a history that was given up. So a machine that a map
// takes a log from keeps its copy, as a leftover, until a leader of that log dismisses it. And a recovery that may lose
// entries first hears the machines outside its roster. It waits for any that still runs the log, and while those that
// are silent could be a quorum. It waits even for one that is silent, or dead, unless the participants' logs bear out
// the map's word that it has no vote. Leftovers are then ranked with the participants' logs, and if one is the best,
// the proposer copies it and decides again. To the rules above that is just one more disk that has been exchanged for
// another. A leftover has no vote and gives no promise. Under rule 1, a machine that the sound disks still give a vote,
// and that the map does not list, counts as one more that is absent.
//
// Machines that the map has removed are asked too, outside the frames that members exchange. If one has served in a history that
// the best log never heard of, the group waits. A silent one may be scrapped or may have the only copy of a write, and the participants'
// disks cannot say which. So a regional log waits for each silent outsider that its register names as a voter, and a strong log
// waits for every silent outsider, until an operator trusts the disks or strikes it. That the map shows no move proves nothing,
// since it may be as old as the disks.
//
// Nodes also refuse a map that would put a copy out of reach, unless several have it (topology.Map.Abandoned), and the log that
// agrees on the map makes no such recovery until all its participants have the proposer's.
package recovery
