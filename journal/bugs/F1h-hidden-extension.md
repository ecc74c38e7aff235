# F1h: A write destroyed a key whose extension had arrived and was hidden

**Found by** an independent test of the core. 288c6e3 has it too.

**How it showed.** With two machines of `us` dead, `us` extended 200 sessions on a shard that worked. After the old deadline an `HSET` in `ap` waited 4 s, and
then destroyed all 200. So it did in 2 rounds of 5 if `ap` restarted, with two of its four machines a few seconds before the others.

**Cause.** A region whose stream has not shown for 4 s counts as out of reach ([F1](F1-extended-key-destroyed.md)). But beside a stopped shard,
in either region, the other shards' streams go on arriving, and are only hidden.

| option | verdict |
| --- | --- |
| Wait for as long as any write is hidden | One stopped shard would refuse these writes on every key, in all regions |
| Look through the hidden writes for each request | Under load there are too many within a second, which comes to the same |
| Index the hidden extensions once a region is given up on | Built, on the index that finds lost strong writes |

**Fix** (version 4). A stream that still arrives is waited for until it has arrived up to the deadline. A write then waits if a hidden one extended
its key in time, and the latest deadline, hidden or not, has not run out. That holds in a cut too, and at `STRONG`.

**What failed.** An independent test of the fix lost 200 sessions of 200 again, by first writing 8 MB. A sender stops at a window of 4 MiB that are hidden,
so the extension never arrived. A region with half a window hidden is now waited for, with no limit. The same test found keys blocked by extensions that a later deadline
had beaten, or by 400 that had all run out. Only each origin's last is now read, and merged with the key's own.
And a read still swept [leftovers](F5-lives-of-a-key.md) that a hidden extension would have spared, in 200 sessions of 200. Sweeps now ask too, so such a key refuses its readers.

**Cost.** Under load, a stopped shard soon has every write but `SET` to an expired key refused in the other regions, which was already so after 30,000 writes.
Nothing there can tell which keys the unsent writes extend. Before that, only an extended key refuses writes other than `SET` until the extension shows or runs out ([F1r](F1r-lag-holds-up-expired-keys.md)). Nothing is indexed
while the regions keep up, and only a write to a key that is past its deadline searches.

**Tests.** `TestAHiddenExtensionKeepsItsKey`, `TestAnExtensionBehindAFullWindowKeepsItsKey`, `TestAHiddenExtensionKeepsAFieldFromBeingSwept`.
