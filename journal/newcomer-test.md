# Testing the manual on a newcomer

The manual had just been rewritten by those who knew the code, and they could not tell what it left out. So a reader who had never seen the project used it,
with no access to the source, the tests or this journal. The reader was a language model. It also read the TypeScript client's type declarations and the program's `--help`, as the manual tells it to.

## What was tried

**An application.** The reader wrote a box office in TypeScript, with carts, a chat, and orders that take seats at several venues through holds. Eighteen users ran for about 30 s
on `tidemark dev`, and moved between regions at random. Each sent every checkout twice at once, often to two regions. Meanwhile one node was killed, `ap` was cut off for 12 s, and then a second node was killed.

| check | result |
| --- | --- |
| Seats sold and seats left add up to the first stock. | They did at all three venues, one of which sold out. No hold was left open. |
| Every answer to a checkout matches the order's record. | It did for all 634 orders. Of their 1,268 attempts, 98 got `NOQUORUM` and 8 got `UNKNOWN`. |
| A user sees her own cart, unless the reply says that it is partial. | She always did. |
| A follower gets every message once. | It got all 634. |

**A cluster.** The reader set up nine nodes with TLS and users on loopback. It added a user and three machines, did a rolling restart, and replaced a disk. It restored a backup into a new cluster,
and erased a user's data, whose text was then in no file. It also emptied two disks of one region, and followed `status` to `strike`. Each step worked at the first attempt.

This was one run with little data. It tests the manual, and says little about the store.

## Where the reader stumbled

| kind | count | example |
| --- | --- | --- |
| A sentence had to be read twice. | 29 | "A fault may cost time or a refusal, but never a right answer." |
| A term came before its explanation. | 12 | "Shard", "session" and "strong login", on the pages for applications. |
| Something was needed, and was not there. | 10 | How many addresses to give a client, and how to rehearse a rolling restart. |
| Two pages disagreed. | 7 | One said that a token never grows, and another that several are joined by commas. |
| An example did not work as written. | 3 | The cart in Modelling gave other replies after the README's tour, which leaves the same key behind. |
| A recipe was unsafe. | 1 | See below. |

The reader went through the whole manual once, except for the pages on performance and sizing.

## What changed

All of those were mended, and the glossary gained 29 entries. Three changes were more than wording.

- **The recipe for an order from several sellers recorded no outcome.** One attempt could find an item sold out and tell the buyer so. A later attempt could then find it back in stock, and sell it to her.
  This was reproduced with `redis-cli`. The recipe now decides with `HSETNX` before it answers, as the box office did.
- **A Go program could not ask whether an error may pass,** although the manual's checkout does that in Python. `Error.Passing` is now exported.
- **The README's comparison with other stores was too kind to Tidemark.** It was checked against excerpts of the others' public documentation. It had left out that Redis's commercial edition
  accepts writes in every region, that MongoDB has causal sessions, that Cassandra has a level for each request, and that CockroachDB can commit within one region. It had also left out DynamoDB.
