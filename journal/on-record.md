# What was on record before these bugs were mended

The documents used to admit many faults in passing, or to take a promise back. This page says what became of each. W numbers are those of [the promises](../docs/promises.md).
"Not looked at again" means just that: nobody has reproduced it or shown it to be gone.

## Mended

| what | by |
| --- | --- |
| Causal reads miss strong writes after two regions lose their disks (W1) | [L9](L9-two-regions-lost.md) |
| An old snapshot passes for the latest state (W2) | [L1](L1-abandoned-log.md), [L1a](L1a-streams-given-up.md) |
| A relayed batch is not fenced | [L16](L16-relayed-batch.md) |
| A write is lost after a strike or trust round a running machine (W17) | [L11](L11-struck-pair.md), [L12](L12-lone-voucher.md) |
| `ONCE` ids are lost with a region's disks (W6) | [L18](L18-ids-lost-with-a-shard.md) |
| A paused node runs an old attempt; a resumed snapshot of memory voids everything (W17) | [L4](L4-late-attempt.md) |
| A stopped shard refuses tokens in the other regions (W3) | [A1](A1-stopped-shard.md) |
| Refusals after a recovery last until the heal; a trusted region's writes stay in it (W4, W5) | [A7](A7-refusals-after-a-recovery.md) |
| Service comes back late beside a laggard (W7); slow disks give `UNKNOWN` | [A4](A4-slow-quorum.md), [A4b](A4b-late-with-a-laggard.md), [A5](A5-slow-commit.md) |
| A silent machine that holds nothing blocks a shard (W12), where a member has stayed up | [A10](A10-silent-outsider.md) |
| One bad block empties a whole node | [L17](L17-damaged-is-not-empty.md) |
| A struck copy is erased (W16) | [L11](L11-struck-pair.md) |

What is left of these is in the README's [known issues](../README.md#known-issues), as are catching up (W8) and the waits that stay (W9 to W13).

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

## Not looked at again

- Writes reported lost at e83e039, whose likely cause was mended; seeds 203220 and 203939, whose mode no longer exists; three strong requests refused at a region's return.
- Failures under overload, on the bad day, with data beyond memory, and in drains on 90 and 180 machines (W27, W28).
- A region that reboots in a long cut answers tokens only once it has drained its backlog.
- Wrong clocks can delay an honest token while its region is out of touch (W26).
- A malformed command from a member stops every replica of its log. One client's scans can keep out others'. One wide request stalls a node for most of a second.
- The digest key cannot be changed, and a new format needs a backup and a restore.
