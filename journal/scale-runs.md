# Runs on many machines

`shop` on 9, 27, 90 and 180 storage machines. Bold figures are misses. Each figure is from one run.
[Sizing](../docs/sizing.md) says what follows for 6 TB.

## The machines

Shared virtual machines with 2 cores (AMD EPYC) and 8 GiB, in three sites with round trips of 40, 60 and 80 ms.
The generators had other machines, of 4 or 8 cores: one in each site, or three for 180. Several clusters ran at once.

The network is emulated in software, on those same two cores, where it took more CPU than the node did. Between two
idle machines of one site a round trip took 2 ms, with a p99 of 11 ms. So **the 10 ms limits held at no rate**, not
even 5,000 requests a second. These runs compare sizes; they do not show what real machines would do.
The same simulator work took from 102 to 169 s on ten like machines. Five runs of the first row below gave 4,400 to 5,090.

    tidemark node --config cluster.toml --name NAME --data DIR --insecure    # on each machine
    tidemark init --config cluster.toml
    tidemark bench --cluster $NODE --seed 7 --load-only
    tidemark bench --cluster $NODE --seed 7 --skip-load --route-by-shard --generators $N --generator $I \
        --regions $REGION --rate $SHARE --start-at $START --warm-up 3s --duration 15s --json > part$I.json
    tidemark bench merge --cluster $NODE part*.json

At 180 the generators had `--tick 2ms`, to send fewer packets. That adds to latency, and may save the nodes some work.

## Rates

No answer was wrong. Latencies are p50 / p99, in ms.

### The latest runs

At ea72dff. Nine generators of six cores ran for 12 s,
with `--tick 2ms` at 90, and from 1,200,000 up with `--users 2000000`. They had no delay to any region, so
"shows elsewhere" cannot be compared with the earlier runs.

| machines | ops/s | failed | ops per CPU-second | causal read | causal write | strong read | strong write | shows elsewhere |
| ---: | ---: | --- | ---: | --- | --- | --- | --- | --- |
| 27 | 59,400 | 0 | 6,380 | 1.3 / **16** | 6 / **28** | 53 / 101 | 89 / 140 | 71 / 115 |
| 90 | 400,000 | 0 | 11,900 | 2.4 / **19** | 8 / **34** | 57 / 116 | 107 / 172 | 92 / 129 |
| 90 | 1,200,000 | 0 | 26,600 | 8 / **35** | 17 / **62** | 77 / 160 | 138 / 222 | 128 / 733 |
| 90 | 1,800,000 | **2,421** `OVERLOADED` | 37,300 | 11 / **90** | 21 / **122** | 88 / **377** | 168 / **436** | 163 / 408 |
| 90 | 2,400,000 | 0 | 46,600 | 17 / **95** | 36 / **162** | 106 / **440** | 207 / **489** | 221 / 844 |
| 90 | 3,200,000 | **0.4%** | 55,700 | 40 / **799** | 65 / **1,032** | 146 / **1,114** | 320 / **1,417** | 442 / **1,245** |

- **The ceiling of 90 machines** lies between 2,400,000 and 3,200,000, or 27,000 to 36,000 a machine, much as it did for 27. The generators shed nothing.
- **A strong write on 27 machines** takes 89 ms where it took 108. [Rounds](rounds.md) are now aligned, but sockets changed too,
  and the two were not measured apart. It still slows down as a region grows.

### 180 machines at 834d27b

The only run was a ten-minute cut, at 410,000 ops/s with its flash sale. Over all of it the median node used 0.39 of a core
and the busiest 0.49, which is 6,050 ops per CPU-second. In its last 35 s, after the drain, nothing failed. The median second then had, at its worst generator,
6 / **21** for causal reads, 9 / **38** for causal writes, 68 / 136 for strong reads, and 144 / 193 for strong writes that follow a client's own write.
**The ceiling of 180 machines has still not been found**: no higher rate was tried.

### Earlier runs

9 and 27 machines ran dc53dd3, and 180 ran 27a95e4.

| machines | ops/s | failed | ops per CPU-second | causal read | causal write | strong read | strong write | shows elsewhere |
| ---: | ---: | --- | ---: | --- | --- | --- | --- | --- |
| 9 | 19,800 | 0 | 5,050 | 1.7 / **17** | 7 / **31** | 57 / 98 | 85 / 139 | 132 / 203 |
| 9 | 180,000 | 0 | 33,800 | 3.6 / **36** | 21 / **73** | 86 / 153 | 134 / 209 | 162 / 254 |
| 9 | 320,000 | 0 | 47,600 | 9 / **255** | 44 / **346** | 138 / **553** | 240 / **664** | 277 / 492 |
| 27 | 59,400 | 0 | 5,270 | 2.2 / **21** | 11 / **37** | 64 / 113 | 108 / 167 | 154 / 272 |
| 27 | 400,000 | 0 | 26,800 | 7 / **51** | 29 / **91** | 97 / 185 | 174 / **272** | 209 / 311 |
| 27 | 700,000 | 0 | 38,200 | 23 / **157** | 57 / **209** | 142 / **410** | 255 / **627** | 293 / 750 |
| 180 | 400,000 | 0 | 5,410 | 4.6 / **27** | 12 / **44** | 63 / 135 | 139 / 212 | 202 / 317 |
| 180, to any node | 400,000 | 0 | 5,870 | 42 / **103** | 50 / **133** | 105 / 190 | 201 / **313** | 311 / 483 |
| 180 | 1,200,000 | **0.6%** | 13,800 | 22 / **213** | 38 / **213** | 102 / **272** | 193 / **326** | 261 / 477 |
| 180 | 1,720,000 of 2,400,000 | **shed** | 17,700 | 67 / **401** | 74 / **397** | 138 / **449** | 220 / **500** | 340 / 705 |

- **At 2,200 ops/s a machine, 180 machines are as efficient as 27** (103%). That says less than it seems to. A node
  used 0.4 to 0.5 of a core at 550 ops/s and at 5,500, because it sends small frames as often as it can and batches
  only when busy. The machines had no CPU to spare, so extra work shows as latency: see the row for any node.
- **The ceiling.** Nine machines were steady up to 180,000, had no failure at 320,000, and saturated at 444,000.
  Twenty-seven were steady up to 550,000, had no failure at 700,000, and failed at 850,000. At 180 it **was not found**:
  all that failed was shed by the generators, probably for want of `--users`. At the highest rate reached, 180 machines did **46%** of the work for
  each CPU-second that 27 did at theirs, but at about a third of the rate for each machine. At like rates they
  are alike: 17,700 at 9,500 ops/s a machine, against 15,300 at 7,400 and 20,900 at 11,100.
- **Strong writes slowed down as a region grew**, from 85 ms to 139, and so did the delay between regions. Both wait
  for the frontier, which moves once a round, and a round is longer in a larger region.

## At 180 machines and 400,000 ops/s

| | median machine | busiest |
| --- | --- | --- |
| cores used by the node, by its own count | 0.42 | 0.48 |
| the whole machine's CPU from outside, network included | 100% | 100% |
| the same, averaged over a run at 1,200,000 and the audit after it | 76% | 83% |
| packets a second, each way (27 ordinary machines, and the nine that gather the frontier) | 6,500 | 12,400 |
| peer connections | 140 | 143 |

The figures from outside are coarse, and their median includes 47 machines that were not among the 180. No node had over 256 MiB
resident. A token is 52 characters.

## Data beyond memory

Nine machines at 27a95e4, with `cache_mib = 64`. Another process held 6,000 MiB of each, and there was no swap. That left
about 1,560 MiB for the node and the page cache. Each node held 7,400 MiB of keys and values, loaded as two sets
with `--listing-bytes 6000,16384`: 250,000 items, and then 950,000, on which the load ran. Larger listings than usual
made loading quicker, so this is only 5 million keys. The host may have cached the disks.

| | a fifth of the data | all of it |
| --- | --- | --- |
| disk bytes for each user byte, logs included | 2.0, straight after loading | 1.3 then, and 1.15 later |
| resident memory: after the load; just after a restart | 759; 230 MiB | 890 to 1,090; 71 MiB |
| 20,000 ops/s | not run | no failures; p99 **126 ms** for causal reads and **100 ms** for writes |
| 50,000 ops/s | not run | **9% timed out** |
| rebuilding an emptied node | not run | 102 s, with no load |

- **A node needs about 1.2 GiB however small its cache.** With 1.3 GiB left for node and page cache, at dc53dd3, four
  machines of nine ran out of memory.
- **A restart does not grow with the data.** From starting a killed node until it was ready took 0.5 to 2.3 s with 2.2 GB on disk
  (nine nodes, just before 3c8bb2f), and 0.5 to 2.1 s with 8.2 GB (9d19a35). It does grow with the log that is kept for a laggard:
  the slowest three had 1.4 to 1.9 GB of it. Just before 9d19a35 the same nodes took 1.4 to 4.8 s, and one **11 s**.
- **A follower that falls behind catches up in about a minute.** At 9d19a35 one was paused for 55 s of a bulk load. It copied all six shards, over 8 GB,
  in 63 s and was ready after 76 s, in at most 1,247 MiB. The load was near its end when it woke, so this was the easier case.
  At 27a95e4 a follower that fell behind by itself needed two rounds of snapshots and 14 minutes, under a load that went on.
- **A node with a slow disk could not keep up with a bulk load after a restart.** Each new key cost a search of the disk, and many of those held up the core.
  The region of one such node fell **four minutes** behind while 5 GB were loaded; the other two kept up. A node now [lists its keys in the background](census.md),
  and then searches for few new ones; that was measured only on small data.

### Waiting for cold keys

834d27b has a log entry wait for its keys, where 5ee3a88 read them in the core. **It was no better, and at 20,000 ops/s worse, so it has been taken out again.**
Nine machines as above held about 6,300 MiB each (`--items 1020000`), 4.1 times the 1,540 MiB left to them. Under one
`bench --route-by-shard --interval 15s` for each rate, all nine were killed and restarted as each version in turn, every 45 s at 20,000 and every 30 s at 50,000.
Each row is the last 15 s of a turn, in the worst region. The counts were audited, and no answer was wrong.

| ops/s | code | causal read | causal write | failed | failed in the whole turn, lost connections aside |
| ---: | --- | --- | --- | ---: | ---: |
| 20,000 | 5ee3a88 | 19 / **99** | 28 / **91** | 0 | 0 |
| | 834d27b | 25 / **251** | 34 / **225** | 0 | **15,000** |
| | 5ee3a88 | 29 / **160** | 36 / **134** | 0 | **11** |
| | 834d27b | 58 / **383** | 59 / **369** | 0 | **36,000** |
| | 5ee3a88 | 40 / **322** | 49 / **358** | 0 | **1,700** |
| | 834d27b | 52 / **512** | 51 / **635** | **0.2%** | **26,000** |
| 50,000 | 5ee3a88 | 105 / **2,540** | 100 / **729** | **0.1%** | **1,000** |
| | 834d27b | 557 / **2,654** | 169 / **995** | **0.4%** | **19,000** |
| | 5ee3a88 | 746 / **2,884** | 254 / **2,392** | **3%** | **46,000** |
| | 834d27b | 1,597 / **2,933** | 297 / **1,819** | **10%** | **247,000** |
| | 5ee3a88 | 999 / **2,933** | 369 / **1,647** | **17%** | **180,000** |
| | 834d27b | 1,360 / **2,884** | 412 / **2,064** | **20%** | **274,000** |

Both versions slow down as the load goes on, so compare a row with its two neighbours. With no restarts, 5ee3a88 failed **23%** of 270 s at 50,000.
The machines are short of CPU, most of which goes on [searching the store](census.md#waiting-for-cold-keys).
