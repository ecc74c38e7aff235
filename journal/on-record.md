# What was on record before these bugs were mended

The documents used to admit many faults in passing, or to take a promise back. This page says what became of each. W numbers are those of [the promises](../docs/promises.md).

## Mended

| what | by |
| --- | --- |
| Causal reads miss strong writes after two regions lose their disks (W1) | [L9](bugs/L9-two-regions-lost.md) |
| An old snapshot passes for the latest state (W2) | [L1](bugs/L1-abandoned-log.md), [L1a](bugs/L1a-streams-given-up.md) |
| A relayed batch is not fenced | [L16](bugs/L16-relayed-batch.md) |
| A write is lost after a strike or trust round a running machine (W17) | [L11](bugs/L11-struck-pair.md), [L12](bugs/L12-lone-voucher.md) |
| `ONCE` ids are lost with a region's disks (W6) | [L18](bugs/L18-ids-lost-with-a-shard.md) |
| A paused node runs an old attempt; a resumed snapshot of memory voids everything (W17) | [L4](bugs/L4-late-attempt.md) |
| A stopped shard refuses tokens in the other regions (W3) | [A1](bugs/A1-stopped-shard.md) |
| Refusals after a recovery last until the heal; a trusted region's writes stay in it (W4, W5) | [A7](bugs/A7-refusals-after-a-recovery.md) |
| Service comes back late beside a laggard (W7); slow disks give `UNKNOWN` | [A4](bugs/A4-slow-quorum.md), [A4b](bugs/A4b-late-with-a-laggard.md), [A5](bugs/A5-slow-commit.md) |
| A silent machine that holds nothing blocks a shard (W12), where a member has stayed up | [A10](bugs/A10-silent-outsider.md) |
| One bad block empties a whole node | [L17](bugs/L17-damaged-is-not-empty.md) |
| A struck copy is erased (W16) | [L11](bugs/L11-struck-pair.md) |

What is left of these is in the [known issues](../docs/known-issues.md), as is catching up (W8). W9 to W13 are [the waits that stay](waits-that-stay.md).

## The behaviour that was asked for

| what | why |
| --- | --- |
| A token from across a cut gets `BEHIND` (W14) | Any other answer would lack part of the token |
| A write whose every copy is destroyed is gone (W15) | The promise holds while one copy survives |
| A weaker write undercuts a condition; concurrent types hide each other; increments that overflow together wrap (W18, W22) | Both sides of a cut must take writes, so some rule must merge them. Strong-only prefixes opt out |
| Eventual reads go backward (W19) | They promise only values that were written |
| One `MGET` shows an effect without its cause (W20) | It is several reads at once. No promise spans keys, and the next read has both |
| A thread entry lands behind a cursor (W21); a weaker `ONCE` id holds in one region (W23) | Either would otherwise need the other regions at each write |
| Tokens and ids end with a restore or a retired key (W24) | A restore makes a new cluster, and retiring a key is meant to void its tokens |
| A false `trust-disks`, or a stolen key, breaks promises (W17, W25) | The operator's word and the keys are what the cluster has to go on |

## Looked at again

These were left over when the rest had been settled.

| what | verdict |
| --- | --- |
| Writes reported lost at e83e039, with one region cut off and a second emptied | Not reproduced, and its record is gone, so it stays unproved that they had never left the emptied region. The simulator now knows which writes had, and allows no other loss. 200 seeds of `destroy,lose-region,cut,lag,pause,slow-disk` destroyed 134 regions and passed |
| Seeds 203220 and 203939: `BEHIND` for a client that stayed, after an unnoticed rollback | Mended, since a region [no longer serves](refuse-until-proven.md) from such disks. That answer fails any seed, and 300 of the same faults and `rollback` passed |
| Three strong requests refused as another region came back | Not reproduced. `TestARegionThatReturnsAfterAnothersHealFailsNoCheckoutInTheThird` plays it, and 48 runs with other timings passed. The rule that was blamed [is gone](bugs/A1-stopped-shard.md), and `verify` forgives no miss |
| A region that reboots in a long cut answers tokens only once it has drained | [A7](bugs/A7-refusals-after-a-recovery.md) mended that for most keys. One with a strong write from the cut still waits, which is known issue A7a. `TestARegionThatRebootedInALongCutServesWhileItDrains` has both |
| One client's scans keep out others' | Mended between users: [C10b](bugs/C10b-scans-of-one-user.md) |
| Failures in drains on 90 and 180 machines | Known issue A14. They have not been run again |
| The bad day (W27) | Asked for. Outside the failovers, the weak requests that failed were those sent to the node that lagged by 2 s, which may not answer stale. The oracle demands service from all others |
| Twice the load; data beyond memory (W28) | Limits of capacity, which the README states. No answer was wrong. With data beyond memory nothing failed at 2,200 requests a second for each node, which is the share of one of 180 at the peak |
| One wide request holds up a node | A limit, which the README states. [Entries](bugs/C3-effort-of-an-entry.md) and [lookups](bugs/C7a-wide-writes-read-field-by-field.md) are bounded, but one command is still one event |
| Wrong clocks delay an honest token (W26) | Needed. It takes clocks over a day fast in a region that is out of touch, and such a token looks just like a forged one. A causal request would get `BEHIND` anyway, so only eventual increments and appends pay (`TestATokenFromARegionWithFastClocksWaitsForNewsOfThem`) |
| A malformed command from a member stops its log | Outside what was asked for, which is copies that lag, reorder and crash. A member that lies could as well change the data. Stopping is safer than skipping an entry |
| The digest key cannot be changed; a new format needs a backup and a restore | Missing features, which the README states. The first harms nobody unless a disk or a node is stolen (W25) |
