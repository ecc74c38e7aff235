# Transactions on several keys of one slot

## The problem

The strong log can run steps on several keys together. But any strong read, echo or sweep publishes one key's present state,
and weaker readers would then see half of the transaction. In a prototype, 3,119 of 10,023 causal `MGET`s showed half a transfer.
Without such transactions, wallets that survive a crash took 7 to 12 payments a second to one seller.

## The options

Only the last was built. The others were reasoned through.

| option | why not, or why |
| --- | --- |
| Publish the keys in consecutive records | A frontier can stop between any two. |
| Publish each transaction's own writes, in the log's order | Every publication today is of a state, which is what makes it safe to repeat, to skip and to make in any region. |
| One mark for the shard, up to which a region shows every transaction | Any publication would carry all recent transactions, and wait for all of their pasts. A lock would then be refused because of an unrelated order. |
| End ties with one vector for the shard | The same, for as long as a region drains a backlog. |
| **Ties between keys, published as bundles, and ended key by key** | Only keys that were used together wait for each other. |

`internal/core/ties` has the three rules. A transaction ties the keys that it only reads as well, since its writes depend on them.

## What differs from the prototype

| the prototype | now | why |
| --- | --- | --- |
| a log command of its own | the usual operation, behind an offer for each further key | The barrier, the founding's check, receipts and ids are written once. |
| ties in a queue on disk, and an index on each replica | one graph in memory, saved in the checkpoint's header | It is bounded, and must know the tied keys' sizes to bound a bundle. |
| no bound on a bundle | 24 MiB of tied keys admit no more ties, and 40 MiB no more growth | An outcome cannot be refused afterwards, so it must fit in one record. |
| one bundle for each call | one for all the calls of an entry, and none while another commits | See below. |
| ties ended about 2,000 a second | one command ends all that a region showed 200 ms ago | The wait means that neither the barrier nor a later publication waits for that past. |
| further keys behind the first key's cells | a record with no cells, and every key behind its receipt | To learn that an ordinary hidden record has one key, the read path had to decode it. Now it reads one byte. |
| a call published all its keys as one bundle | each key is published as if for a call of its own | A read, an abort or a repeat ties nothing, so its keys have no bound together. Echoes also work unchanged. |

## Each mechanism

| mechanism | what it needed |
| --- | --- |
| reveal, hidden writes, staged copies, spans, backups' taps, vetting, set-aside copies | to take every key of a bundle |
| purge | nothing: it voids or spares a record whole |
| reads outside the core | nothing: a reader that meets a half-merged bundle gets its vector, which the view does not yet cover |
| `ONCE` | The id is on the first key. A lost write's mark on any key gives `UNKNOWN`. |
| gaps, lost writes, tokens, expiry, watches | the same check for each key |
| strong `MGET` | It read each key at its own time. For one slot it is now a transaction. |
| eventual `MGET` | For one slot it takes a causal one's rounds, with no token. Across slots it is as it was, since most long lists have two keys in some slot by chance, and would all lose their availability. |
| export, restore | Exempt, as the manual says. To resume an export by slot would need a copy that outlasts the failure. |

## What went wrong

- **A backup could hold half a transaction after two regions lost their disks.** The ties had ended, and both copies of the bundles were destroyed, so the third region
  published the keys one by one. Readers were safe, since their tokens spanned the gap. A backup that was frozen meanwhile was refused too, but only
  until the gap closed. No random seed found this; a script written to check the manual's exemption did. The tap now refuses a cut from before the closing, and the exemption has gone.
- **Bundles of a hot key repeated each other.** A tie counts as shown only once its bundle is applied, so each new bundle carried the keys of all those in flight.
  A slower commit meant more of them. Calls now wait for the bundle that is committing. In the simulator, whose commits are quick, that took 17% of the keys out of the bundles.
- **A test of a lost transaction passed without its rule.** Its keys had two hash tags, one inside the other, and so were not in the shard that the script cut off. A mutant showed it.
- **Two new commands reshuffled the test that mixes all requests, and it stalled.** Ties were the first guess, and had no part in it. On a log that carried 100 KB a second, a merge of 1 MiB was
  sent again every 2 s, and the leader kept every copy. To back that merge off only moved the stall to the regional log. A leader now forgets large commands that their submitters have given up.

## The oracle

`history.Bank` has six accounts, each of which holds its balance plus 2³² for every transfer that it has had. So any value gives its place in its account's order.
The check holds `MGET`s at each level, reads on one token and backups to whole transfers and to all that those followed, and strong requests to one order. It runs in a quarter of the
simulator's seeds, in all of them with `--bank`, and in `tidemark verify`. The standing check has a bank of its own.

A separate test on real processes found no half of a transfer in 2.6 million requests and about 550 faults, with 7 exports and 15 restored backups.
With ties taken out, the standing check finds 206 in one run.

## What it costs

[Performance](../docs/performance.md#transactions) has the figures. 5,000 transfers a second to one account take one round trip and some 25 to 40 ms more. In the simulator,
which charges nothing for work, 2,000 a second took 48 / 52 / 68 ms.

Before calls waited for a committing bundle, three runs at 5,000 had worst p99s of 1,836, 340 and 126 ms, the first two while being profiled. Two runs since had 131 and 117.
That is too few, on a noisy machine, to say what the change gains there.

The aim of 5,000 checkouts a second within 250 ms **was missed**: 2,500 met it. The shard's lane is full, and its profile is flat. The script takes 30% of a node's time, the
rest of the strong log's work 18%, and bundles about 10%.

A marketplace that uses none of this ran on the commit before and the commit after, in the order A B B A A B B A, for 4 s each at 100,000 requests a second on that Xeon.
Requests per CPU-second were 10,902, 11,674, 11,379 and 11,331 before, and 10,758, 10,924, 11,297 and 11,095 after. The means differ by 2.7%, and the ranges overlap.
So the aim of under 2% **is not shown to be met.**

Not measured, and likely to matter: a bundle reads the region's copies of tied keys in the core, and waits for the disk if another region's transaction named one that is not cached here.

## A checkout across shards

There is no transaction across slots. A design for one took stock by escrow, with a verdict key that lets the majority finish without the coordinator. It was
not built. What a checkout uses instead:

- **One tag for the stock and the orders,** and one script. That is [the example shop](example-shop.md#one-script). It is atomic, and one shard takes every checkout.
- **A tag for each seller,** and an order for each. Each is atomic, and a cart from two sellers can get one of them.
- **Reservations,** if one order must take stock in several shards. `RESERVE` each item at once, record the decision in the order by a conditional write, and then `CONFIRM` each.
  A sweep finishes or releases what a crash leaves. If nobody can sweep before the reservations lapse, an order may get only some of its items.
  [The shop's earlier checkout](example-shop-across-shards.patch) does this, with its tests.
