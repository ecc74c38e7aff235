# A4f: what waited at the barrier kept out every region's strong writes

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In the simulator, with one shard stopped in `us`, three clients there each read a cart of 11 MiB strongly, on another shard.
For the next nine seconds `eu`'s strong writes to that shard ended `UNKNOWN` or `NOQUORUM`.

**Cause.** Commands that the barrier held counted against the leader's inbox of 32 MiB, past which it drops all that comes. [Holding them for 10 s](A4-slow-quorum.md) made that last five times as long.

**Fix.** They have a bound of their own. At that bound the oldest goes, and not the newest, since a checkout in a healthy region must wait there for a moment too.

**Tests.** `TestWhatWaitsAtTheBarrierKeepsOutNoOtherRegion` and `TestTheOldestHeldCommandGivesWay`.

**Cost.** A strong leader may keep 32 MiB and one command more. A write that gives way ends `UNKNOWN`, unless it has an id and time for another attempt.
