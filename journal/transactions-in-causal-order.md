# A transaction's keys cover each other's pasts

## The problem

A seller writes a listing and then its price, both causally. Any strong read of the price merges that one key into the agreed state. A transaction from a region
that has neither write then reads the new price beside the old listing, and a script stores the pair in an order. On real processes, with no fault, that was 40 of 299
transactions. A strong write of the price does the same, by way of its token.

The rule is simple: before the first step, each key must have every weaker write that the others' agreed vectors name. The trouble is that a vector names a time, and not
the keys that were written. On a busy key the agreed vector is as fresh as the last client's token, and any offer is older, since it has had to travel. So the plain
rule would refuse every transaction on a hot key from two regions of three, even where no key is ever written weakly.

## The options

Only the last was built. The others were reasoned through.

| option | why not, or why |
| --- | --- |
| Refuse, cover the past, and offer again | It never ends on a hot key. |
| Lock the keys in the log while the region catches up | Every transaction on a hot key would take the lock, which allows a few a second. It also needs state in checkpoints. |
| Have every strong request offer its slot's recent weaker writes | One tag for a whole shop would copy every cart into the agreed state, and every request on one key would pay. |
| Have every strong request list those keys | The lists repeat for a round trip, so their size is the product of two rates. |
| Have the leader add the missing writes from its own streams | It always takes one round trip. But those cells would enter the agreed state without the offer's receipts, fences and amendments, and it makes no progress while the leader's region is behind. |
| **The log judges a coverage, the leader raises it for quiet keys, and a region that falls short gets a turn** | Only transactions on several keys pay. The log keeps no new state, and a turn has no bearing on safety. |

`agreed/coverage.go` has the rule, and `replica/coverage.go` the three things that keep it from starving anybody.

## Details that mattered

- **A coverage has two forms.** A region shows every write *within a vector*. The leader can say only that an origin wrote nothing to a key *up to a time*. The join of the two
  would be wrong, since a write can be within the join and within neither. So a key is covered if either form suffices by itself.
- **The log judges before it merges.** Otherwise a transaction that fell short would raise the past, and spoil the one whose turn it was.
- **Publications do not count as writes** when the leader looks at its streams. A hot strong key has thousands, and all that they bring is agreed already.
- **A transaction's writes take the pasts of the keys that it read.** A tie gives readers that, but a later transaction looks only at agreed vectors.
  Without it, a quote that one script had made from the price showed beside the old listing in another.
- **A read needs no entry, and so no new version.** It must wait for the agreed past in any case, to publish. It then looks at its own region's streams.

## What went wrong

The first turns went to whichever region fell short while the keys were free. With sellers, buyers and transactions in all three regions, `ap` waited for over a second,
and got `BEHIND`. Turns now go to the region that has wanted one for longest.

An independent test then found two more faults in them, on real processes.

- **Any transaction of a region ended its turn.** Checkouts on the hot key did so within milliseconds, and a fifth of the transactions that needed a turn got `BEHIND`.
  A turn now belongs to one call, and lets only its region's other repeats through.
- **A call that had run out of time left its turn standing.** One reader with a timeout of 250 ms held up all sales of a hot key for 0.6 s, again and again. A transaction now says for how long it can still try.

## What it costs

These are from the simulator, which charges nothing for work.

| load | result |
| --- | --- |
| 1,500 transactions in 3 s on one hot key, each with a fresh token and a cart of its own | None was offered again. |
| A listing and price that change about every 10 ms in one region, and two clients of transactions in others | Each client got 9 to 14 answers a second. |
| The same with sellers, buyers and transactions in all three regions | Each got 2 to 5 a second. |

During a turn, other strong requests for those keys wait, for at most 0.6 s. A transaction's entry grows by its keys' names and about 26 bytes for each.
A replica that coordinates or leads such transactions decodes each record of its streams once more, and keeps at most 16,384 hashes for each.

At version 5 a transaction that writes is not judged, and a read gets no turn, so it may be refused on such keys.

## Coverage that the log keeps

With 8 to 60 clients a region all on one hot key and one busy weaker key, a test on real processes got about 35% of version 5's rate. The simulator showed the same.
Almost all of those waits were for nothing. The transaction that had raised the past had also merged the busy key up to that past, and the log had forgotten so.

**The rule.** Once a transaction has fallen short on a key, the log keeps for that key the join of the `Through` of every transaction whose offers it merges. A later transaction is judged by its own coverage joined with that.

**Why it is safe.** `Through` says that the offers or the agreed state have each origin's writes to the key up to a time. After the merge the agreed state has them, whoever asks next.
It speaks of each origin by itself, so a join is true too, which is not so of `Shown`. It could become false only if an origin stamped a new write below it, after losing its history.
So it is kept only as far as the keys' agreed pasts, which two regions have, and all is forgotten at a fence, an amendment, a write-off or a recovery of the strong log.

| option | outcome |
| --- | --- |
| The leader remembers, and raises each coverage | Not built. The transactions that matter are still on their way to a commit, and the leader cannot know that they will be merged. |
| Keep it in each key's row | Not built. Every key of every transaction would pay, in the format too. |
| **Keep it in the header, for the last 128 keys that fell short** | Chosen. Carts that are written once never get in, so they push no hot key out. |

These are transactions answered in 10 s in the simulator, which charges nothing for work.

| load | version 5 | before | kept coverage |
| --- | --- | --- | --- |
| Nine clients sell on the stock and read the views, which all regions write | 1,166 | 398 | 1,157 |
| their median, ms | 67 | 275 | 67 |
| Sellers, buyers and one client of transactions in each region; that client's share, over four runs | | 23 to 54 | 54 to 86 |

On real processes that shared three cores, 27 such clients made 507 sales in 8 s before, 1,742 after, and 1,896 on version 5. Their medians were 486, 118 and 102 ms. Each is one run.

**What is left.** The buyers of the last row raise the past by requests on one key, which bring no other. Transactions beside those still fall short, and need their turns.
A checkpoint's header grows by at most 128 keys, under version 6.
