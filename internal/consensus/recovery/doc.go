// Package recovery decides how a Raft group that has no leader gets one again. It is pure: Decide is a
// function from the members' answers to an action, which package consensus carries out.
//
// # Why Raft alone is not enough
//
// Raft assumes that a disk never goes back, and no disk can show that it has not. So a voter ID lives only as
// long as its process. A machine that restarts takes a new ID, which the leader swaps in for the old. If too
// few old IDs are left to elect a leader, the group is bootstrapped again.
//
// # A bootstrap
//
// A bootstrap is one round of Paxos whose value is a whole log. The member with the best log picks a term
// above all that it has heard of, and asks the participants to promise it. A member promises only if its ID
// and its log are still as it answered. It then takes a new ID, so the old group has lost its vote, and
// records the term on its disk. With every promise in hand, the proposer appends an entry that makes the new
// IDs the voters.
//
// That loses nothing if every quorum which the group can have had includes a participant whose disk is
// proven, meaning that it is known to hold all that its machine ever acknowledged. The best proven log then has
// every committed entry, by the argument for Raft's own elections. The old group can commit no more, since each of
// its quorums lacks that participant's old ID. And any earlier bootstrap had that participant's promise, so
// its term is lower and its log can never be chosen over this one's.
//
// A bootstrap with a Doubt may not have heard of an earlier one. Only the clocks then put its term above that
// one's, so a snapshot of the abandoned history may pass for the best log wherever no proof rules it out.
//
// # The rules
//
// A group is bootstrapped when one of these holds:
//
//  1. The members that are absent or unproven are fewer than a majority. Every quorum then has a proven participant.
//  2. A proven participant's log shows that one of three voter slots is vacant, and the other voter takes part.
//     Both voters are in every quorum, so one proven disk is enough. For that to stay true, rule 1 is never used to
//     go on without one of those two, a bootstrap by this rule leaves the slot vacant, and a new leader proposes
//     nothing before it has applied the changes of voters in its log. The slot is filled by a commit of both voters,
//     or by a bootstrap in which all three take part and neither voter has such a log.
//  3. Every member takes part. The best log is then the best that is left anywhere, but it may lack entries whose
//     every copy went back. The bootstrap entry carries that Doubt to the state machine.
//
// An operator can stand in for a proof. Trusting a disk makes it count as proven, and striking a machine
// excuses its absence under rule 3. Either way the Doubt is recorded as it stood without the operator's word.
//
// Either word can also fill a vacant slot in the absence of one of the two voters, whose log then misleads rule 2.
// So a voter that has been down counts there only together with the other's proven or trusted disk.
package recovery
