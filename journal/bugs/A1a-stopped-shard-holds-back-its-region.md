# A1a: A stopped shard holds back all of its region's writes (open)

**Found** while mending [A1](A1-stopped-shard.md), whose price it is. That page has the options and the figures.

**How it shows.** Two of a shard's machines in `us` die together. Fresh tokens from `us` then get `BEHIND` abroad, and its strong requests fail, on every shard.

**Cause.** A token has one time for each region. Another region can show `us` up to a time only if it has all of its shards that far, and the stopped one may hold writes that it has not sent.

**What was tried.** A [lone voter](../lone-voter.md) keeps the shard's stream going if the deaths are 15 s apart. `release` lets the other shards go on, but needs an operator.

[In-sync sets](../in-sync-sets.md) ended it for most pairs of deaths, in regions of five machines or more. They did not hold on busy machines, and were taken out.

## After a power cut

An independent test of recovery found the commonest trigger. A region loses power, and one machine stays off. Its shards have two unproven disks and an absent one, so they stop, and hold back the rest.
[Local disks](../../docs/operations.md#local-disks) prevent that. The manual's first configuration now has the setting, and `status` warns of disks that lack it.

We looked for a rule that lets the other shards go on with undeclared disks. These two histories leave the running machines with the same disks:

1. A plain power cut.
2. A client writes a cause to the absent machine and a second one, while the third lags. It then writes an effect to a healthy shard. The power fails, and the second machine boots from a snapshot.

In the second, only the absent machine has the cause. Every later write of the region names a later time than the effect's, so to show any of them abroad is to show the effect.

| rule | verdict |
| --- | --- |
| Two unproven disks close the stream where their logs end | This is `trust-disks` with no operator. We played it in the second history, and `eu` showed the effect without its cause in both seeds. One restored disk is a fault that the promises cover |
| Release the stopped shards with no operator | Safe, but their keys then refuse clients who never left a healthy region. That was [A1](A1-stopped-shard.md). One machine of six holds half of the shards |
| Let the other logs on a disk vouch that it is recent | They show only that a snapshot was taken after their last entries. Under load, some write on another machine is later still, and may depend on what the snapshot lacks |
| Show the writes since the recovery, and hide those of the last moment before the power cut | The region would have to refuse that moment's keys and tokens, so that no later write came to depend on them. A frontier is one time for each region, and cannot leave a stretch out. It would take new streams, tokens and rules for revealing, and was not built |

**Tests.** The marked ones are in `sim/heldback_test.go` and `sim/stays_off_test.go`. `TestAnEffectStaysHiddenAbroadWhileOnlyAnAbsentMachineHasItsCause` keeps the second history, which any fix must pass.
The standing check's `stopped-shard` expects the bug, and its `release` checks the remedy.
