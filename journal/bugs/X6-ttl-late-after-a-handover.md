# X6: A TTL that was set just after a change of leader was up to 200 ms too long

**Found by** an independent test of expiry.

**How it showed.** After a clean stop of a node, keys with `PX 100` were read up to 189 ms after their time.

**Cause.** A new leader stamps its writes above the last one's lease, and a TTL counted from the write's stamp.

**Fix** (version 6). If the stamp is from 10 to 500 ms ahead of a sure reading, the TTL counts from the reading. A write whose stamp has already reached that deadline waits, as one with a date does.

A transaction cannot wait half way, so it waits before its first step, for the shortest of its commands' TTLs.

**What stays.** A script's TTLs are not known beforehand, so one that is shorter than the lead ends at the script's stamp. To hold every script until the lead had passed would refuse them all beside a clock that stays ahead.

**Cost.** For 200 ms after a change of leader, a write with a shorter TTL waits for the difference, and `PTTL` can say that much too little.

**Tests.** `TestATTLThatIsSetJustAfterAChangeOfLeaderEndsOnTime` and `TestATTLThatATransactionSetsJustAfterAChangeOfLeaderEndsOnTime`.
