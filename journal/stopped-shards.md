# One shard's trouble stays its own

**Problem.** The frontier is the least over all shards. With 20 nodes a region and two shards stopped in `us`, only 38.5% of requests to *healthy* shards succeeded if their
token had crossed regions, and strong requests at home failed whenever they carried a fresh cart's token. We wanted 99% on healthy shards, and the stopped shards' keys still
working in `eu` and `ap` for clients that stay there.

**Why both is hard.** A stopped shard has a tail: writes that were acknowledged and never shipped. Later writes on other shards may depend on them. Whoever sees one of those later writes
must be refused on the tail's keys, and nobody outside the stopped machines knows which keys those are. So either the later writes are held back, or the whole shard refuses their readers.

## Three designs, built

In each, the aggregators leave out a shard that has been silent for 1.5 s while others flow, and a replica checks a token against its own shard's streams.

| design | commit | what it gives up |
| --- | --- | --- |
| Always pass the stopped shard | 69243a0 | Its keys refuse every fresh token, everywhere, even if nobody needed to cross |
| Pass it only in its own region | dd7adf6, removed in df6be36 | Nothing more leaves `us`, so its tokens cannot cross and its checkouts wait at the barrier |
| Pass it as far as some request needs | 05f5c7c | Once requests cross, clients that read `us`'s later writes are refused on its keys |

The last two on a quiet 32-core machine, alternately, the worst of three runs each. The figures are the share of requests that succeed.

    go test -tags outages ./test/outages -v -run 'TestBlastRadius/.*/killed=2' -wide 20

| requests | own region only | as far as needed |
| --- | --- | --- |
| healthy shards: all of `shop` | 99.8% | 100% |
| healthy shards: strong writes, after the client's own write; with an older token | **88%**; **51%** | 100% |
| healthy shards: a token from another region | **71%** | 100% |
| stopped shards: `shop` in `eu` and `ap` | 100% | **61%** |
| stopped shards: clients in `eu` and `ap` that use only those shards | 100% | 100% |
| failures in 20 s | 45 to 61 | 241 to 257 |

**Choice,** since [reversed](bugs/A1-stopped-shard.md). The last, although it fails four times as many requests. Its failures are on a twentieth of the keys, which have already stopped in one region. The other's are
checkouts and messages, on every key, in a whole region. **Neither meets both aims**, and `TestBlastRadius` fails on that one row.

## Designs that could give both, only reasoned about

| design | why not yet |
| --- | --- |
| Show the later writes only to readers whose tokens need them | A checkout puts its cart's past into the stock's vector, so under `shop` most tokens soon need them |
| Name unshipped shards in the token | Every vector grows, and a true dependency still spreads through the stock |
| Tell a machine outside the shard each write's key before acknowledging it | Exact: only the tail's keys would refuse. It adds a hop, and a role that must fail over, to every write |

## What the liveness oracle found afterwards

- A region that was away while the other passed a shard could never follow it, if the origin had stopped by then: nothing flowed, so no shard counted as stopped. It now also passes a shard that the other region has.
- The barrier took a passed frontier for the stopped shard's own, and let in an operation whose past no second region had.
- On real processes, `TestPromisesHoldUnderFaults` once had three strong requests refused in a healthy region as another came back. We first took it that its shards had resumed over 1.5 s apart, but the logs
  put the refusals within 0.3 s of its return. We now infer that, just after an earlier heal, some shards counted as awaiting a handover and the rest as stopped. Either way none now counts as stopped
  in the first 4 s after a lapse, which outlasts that wait. No script reproduced it, and `TestARegionThatReturnsAfterAnothersHealFailsNoCheckoutInTheThird` plays the same steps.

## An ordinary failover

Other shards' crossing tokens and checkouts wait for the election and one round trip. On real processes the slowest went from 165 to 385 ms when a leader was killed.
Of that, 160 ms was the silence after which a follower campaigns. A shorter silence would depose leaders on a busy machine, but a dead process's connections close at once, so a follower now
takes that as the silence. A false alarm is harmless, as the other follower refuses the pre-vote. With ten nodes a region, on a quiet machine, over nine kills for each of 05f5c7c and a15775e in turn
(`go test -tags outages ./test/outages -v -run Failover -wide 10`):

| slowest request to another shard, ms | no fault | before | after |
| --- | --- | --- | --- |
| strong | 74 to 103 | 81 to 191 | 76 to 88 |
| with a token from another region | 124 to 160 | 297 to 375 | 189 to 262 |

That does nothing for a machine that dies silently. In the simulator the slowest checkout, 56 ms with no fault, takes 115 ms when a leader's process dies and 256 ms when its machine does.
Keeping the other regions' reports on followers would save half a round trip more, for three times the reports (reasoned).
