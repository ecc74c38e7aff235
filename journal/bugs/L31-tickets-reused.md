# L31: After a shard had left a node and come back, strong requests got the replies of others

**Found by** a tester of the core, on real processes.

**How it showed.** A machine was drained and added again within ten seconds, while strong writes that it had submitted waited at their leader for a stalled shard.
`SET hold bob NX` then answered `OK` though alice had the hold, ten times in each of five runs. That was the reply to another client's write, to another key.

**Cause.** A log names a command by its process and a ticket. Each member counted its own tickets from one, and a shard that returns gets a new member in the same process.
When the old commands were applied, that took them for its own.

**Fix.** The process counts the tickets, for all of its groups. The other numbers by which a member knows its own replies, those of reads, transfers and questions, were already drawn at random.

**Test.** `TestAShardThatReturnsToAMachineTakesNoOldCommandForItsOwn`, with the mutant `ticket-reused`. The tester's script gave no wrong answer in 802 with the fix.

**Cost.** A ticket is sometimes a byte longer. No format changed.
