# Fresh reads, and MGET as a snapshot

## FRESH

**Problem.** A read with no token could be stale without bound, and a strong one does not see other regions' weaker writes.

| option | verdict |
| --- | --- |
| Compare the frontier with the wall clock | Not built: wrong under skew, and an idle cluster's frontier stands still |
| Have every shard send heartbeats | Not built: all would pay, and a heartbeat's age is unknown without a round trip |
| Ask each region's leader | Not built: a deposed leader answers too. The mutant `fresh-quorum-read` shows it |
| **Ask any replica in each region for a quorum read, and time it at the asker** | Chosen. Probes go only while reads ask, eight times in each bound |

Reading the first design against the code changed four things.

- *The answer was to be the vector of what the region shows.* After a recovery that destroyed a strong write's publication, that vector ends
  before the gap, and the read missed the write. It now names the region's epoch too (`fresh-epoch`).
- *The proof was to wait for the frontier, as a token does.* It stays out of the reply's token, so only the key's own shard must have it.
  A key with no hidden write waits for no other shard.
- *These reads were to stay in the core.* A proof never changes, so the clients' loops can use it.
- A region that has been silent for a second causes `BEHIND` at once, since waiting only holds up the connection.

In the simulator, with round trips of up to 80 ms, one of 100 reads with a bound of 400 ms waited, the first.
On four shared cores `FRESH 0` took a median of 108 ms in an idle cluster. With 36 writers those cores were overloaded, and it took 318.

**Suspensions.** The host asked `CLOCK_BOOTTIME` only after the wall clock had jumped by a second, so a shorter suspension made a read staler.
Asking in every turn would cost all requests a system call. But the two clocks keep their distance unless one is set or the machine sleeps, so it now asks after 50 µs.

## MGET

**Problem.** Keys were [read each by itself](several-keys.md), and 9 of 93 replies on 100 busy keys showed an effect without its cause.

| option | verdict |
| --- | --- |
| Read again until the token stops growing | Two busy keys outdate each other for ever |
| Take a second round whenever the token grew | Not built: an `MGET` with no token would always cost double |
| **Each reply says what its replica covers; then a second round; then pins** | Chosen. Quiet keys take one round, and none takes over four unless a pin is lost |
| A pin keeps past states | Wrong: a write outside the snapshot can be merged before one inside (`mget-out-of-order`) |
| A pin copies its key at once, and has its own list | Not built: quiet keys would be copied, and a write would cost as much as its key has pins |

A wrong guess: a response that said nothing of what it covered was at first taken for one from version 2, which ended the rounds.
But a forwarded attempt that answered late dropped that field. Such a response now covers only its token.

Another: any replica that covered the past could take a pin. One that is unwell does not wait for the next past, so it lost a pin in round
after round while the keys stayed busy. It now leaves pins to the leader (`mget-unfit-pin`).

These are single runs, not alternated, of nine nodes on four cores of a crowded machine, so only large differences mean anything:
`go test ./test/interop -run '^$' -bench CausalMGET -benchtime 1s`. Each cell is the median in ms for 2, 100 and 1,000 keys.

| 36 clients write | before | after | torn replies, before and after |
| --- | --- | --- | --- |
| nothing | 0.08, 1.4, 13 | 0.10, 1.1, 10 | none |
| other keys | 0.49, 9.3, 44 | 0.83, 3.3, 21 | none |
| these keys | 0.38, 8.1, 25 | 5.3, 44, 232 | 16 of 577, and 0 of 309 |

Busy keys pay for up to three more rounds, each of which may wait for a commit in a shard whose time has not closed as far as another's.
Not tried: to pin only the keys that fall short, which needs pins that outlast a read, and to skip the second round when several do.
