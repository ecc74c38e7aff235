# Finding the hot key, and where a slow request's time went

## The problem

A key took 89% of all requests, and nothing could name it. The metrics said that requests were slow, and not what any
one of them had waited for. The budget for mending both was 1% of a node's CPU, with bounded memory.

## Hot keys

Keys are sampled in `server`, as a request is parsed. The core would be too late, since most reads never reach it. So
would the reply: by then a read from the cache has lost its key, which was never copied out of the parser's buffer.

Each key gets a roll of its connection's dice against a shared threshold, which aims at 500 samples a second. A fixed
rate was rejected on paper: at 1 in 256, a 1% key of a node with 1,000 requests a second gets 0.4 samples in ten seconds.
Taking every nth request can miss a key for ever in traffic that repeats.

| what a sample does | `BenchmarkCount`, all sampled | pipelined reads | `shop` |
| --- | --- | --- | --- |
| counts in a map, trimmed to the hottest 128 (commit "Show hot keys, slow requests, shards and moves") | 1,245 to 1,481 ns | 0.86% of 5.8 s | 1.76% of 6.8 s |
| **is appended to a buffer, which is added up only when asked** | 41 ns | 0.28% of 21 s | 0.63% of 41 s |

The shares are of nodes' CPU profiles, with `pprof -focus 'sampler\.|timeline\.|output\)\.account|noteServed|\)\.enter'`.
Three nodes and their load shared four cores of a crowded machine: `redis-benchmark -P 64 -c 8` of eventual reads, and
`tidemark bench --rate 20000`. The first row rests on 5 and 12 profile samples, and the second on 6 and 26. A profile
by name leaves out the clearing and allocating of timelines. An unsampled request took 11 to 14 ns on that machine.

The wrong guess was that 500 updates of a map could not matter. They are so rare that each finds the map out of the
processor's cache, and in the node they took about 9 µs apiece. Appending took counting from 1.02% of `shop` to 0.10%.
A quick test before describing a slow request took that part from 0.44% to 0.12%.

A buffer that fills is thinned: the threshold halves, and the samples whose rolls still pass are kept. So all of a
second's samples have one weight, and nothing is biased.

## Slow requests

Tracing a sample would miss the rare slow request, which is the one that is wanted. Instead every request that waits has
a timeline. The core already knows the time of its turn, so marking a wait reads no clock: 0.39% of `shop`. What the core
does not claim is `queue`, or `pipeline` as far as the connection's earlier requests were unfinished. Work within one turn
is invisible to that clock, and so also counts as `queue`.

A second keeps one request for each level, kind and source. In a single list, ordinary strong requests hide all else.
They are ranked without their time in the pipeline, or the hundred that waited behind a slow one would displace it.

A forwarded request's timeline does not travel, since that would change a message. The serving node lists the request
too. Joining the two rows would be a guess, so they are shown apart.

## The time left

The console divides what is left by the pace of the last 30 changes. Moves are counted by playing the placement's own plan
to its end. A snapshot's source does not say how much it will send, and rows on the wire are not compressed as on the
disk. So the console compares Pebble's estimate of the same span at both ends. That reads the disk, so it is a request of
its own (`TIDEMARK SIZES`), sent only during a copy. A region's repair from another's table has no estimate.

Screenshots of 180 nodes showed the list of moves pushing the nodes off the second screen, and hiding how many there
were, and two stages with one colour and no key to it. The list now lies below the nodes and has a count, and each
stage's name has its bar's colour.
