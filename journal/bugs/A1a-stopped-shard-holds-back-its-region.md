# A1a: A stopped shard holds back all of its region's writes (open)

**Found** while mending [A1](A1-stopped-shard.md), whose price it is. That page has the options and the figures.

**How it shows.** Two of a shard's machines in `us` die together. Fresh tokens from `us` then get `BEHIND` abroad, and its strong requests fail, on every shard.

**Cause.** A token has one time for each region. Another region can show `us` up to a time only if it has all of its shards that far, and the stopped one may hold writes that it has not sent.

**What was tried.** A [lone voter](../lone-voter.md) keeps the shard's stream going if the deaths are 15 s apart. `release` lets the other shards go on, but needs an operator.

[In-sync sets](../in-sync-sets.md) end it for deaths at any interval, in regions of five machines or more. It stays for regions of four, in a cut, if all three machines
or an arbiter go too, and if the survivor had been excused for lateness within the last second or so.

**Tests.** Those in `sim/heldback_test.go` that keep no set are marked as known bugs. The standing check's `stopped-shard` expects it, and its `release` checks the remedy.
