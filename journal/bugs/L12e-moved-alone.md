# L12e: A voucher that was powered off had moved its group

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Beside a vacant slot, one voter went on alone with a newcomer, and acknowledged a write that reached the other regions. It then lost power, and was struck with that word.
The two old machines, in a cut and on the old map, went on at once and gave a stale answer to the write's token. The newcomer was running, and nobody had struck it.

**Cause.** Proven members were taken to show that their group had not moved, since a move needs a majority of the voters. Vouching alone does not.

**Fix.** A voucher goes on without the other voter only if the machine whose slot is vacant takes part. Every move then has a majority of the old names. That also ends [L12b](L12b-unrecorded-newcomer.md).

**Test.** `TestAVoucherThatIsPoweredOffMayHaveMovedItsGroup`.

**Cost.** With two of its three machines away a shard waits for one of them or for an operator, even if its region has one to spare.
