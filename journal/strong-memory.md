# The memory of strong requests for large keys

**Problem.** A strong request first offers the strong log whatever it lacks of the key, which may be 16 MiB. A node let 128 MiB of that
be in progress, and counted one copy. With 36 hashes of 15 MB, and a strong `HGET` of each at once, nodes that should stay within
1,072 MiB were reported at 1,804.

We could not repeat that with the usual number of shards on four cores, where peaks stayed under 930 MiB. With 24 shards and six lanes
they were 1,403, 1,230 and 1,438. That was the clue: much of the memory is held once for each shard.

## Three causes, mended in turn

| change | highest peak of three nodes, MiB |
| --- | --- |
| 18d0064d | 1,438 |
| A node offers 16 MiB at a time, and the other calls wait, holding nothing | 959 to 1,075, in five runs |
| + All groups together keep at most about 96 MiB unsaved, and a machine drops its decoded offer | 894 and 962 |
| + The machine's writer lets go too | 914 |

The rows after the first mix reads of a field, whole reads and writes, with fields of 100 KB or 1 MB. Loading the hashes with
fields of 1 MB takes a node to about 650 MiB by itself. All 36 were answered in about 6 s, before and after.
On nine nodes with 24 shards and three lanes, the highest peaks were 858 MiB for 24 such hashes, and 827 for 18 with fields of 1 KB.

1. **Offers.** The node that was asked holds one as an operation, a proposal and frames. Each of nine replicas holds it as pieces, their
   join, unsaved rows and a checkpoint. However large the cluster, a node is on average a replica for nine times as many offers as it makes.
   Offers of up to 2 MiB have an allowance apart from larger ones, so that a burst of whole hashes holds up no single value.
   No large offer starts while 64 MiB of checkpoints wait for the node's own disk.
2. **Unsaved rows.** Each group waited for 8 to 24 MiB of its own, or ten seconds, so 24 shards could hold 360 MB of offers that had been answered.
3. **The last command.** The machine reuses what it decodes into, and that pointed into the joined command. So each shard kept its last
   offer until its next strong request. We expected the first cause to be all of it, and found the other two only in heap profiles.

## Options not taken

- **Admission at the strong leader** would bound a burst from many nodes exactly. But an offer that waits there has already been sent and
  copied, and its sender soon takes it for lost and sends another.
- **Refusing at the lower bound**, as the old one did, would have turned away all but one of a burst. A call now waits until it has
  half of its time left, or one second if that is less, as it does for a [ration](rations.md).

## A shard that stops

A test on real processes killed two of a shard's replicas just as 20 strong writes of 1 MB were sent. They kept the node's whole allowance until their
`TIMEOUT`, and strong requests of over 4 KiB were refused on healthy shards meanwhile.

The first fix let a shard have only half of the allowance. The same test then got the same refusals with one stuck write to a hash of 14 MB, and two
stopped shards would have done it too. Now a shard's offers do not count while it has no regional leader or no strong majority. It takes no new
writes then, so what it holds cannot grow.

**Cost.** A node's strong writes of values of 1 MiB go 16 at a time, where they went 128. The bound is on what each node sends, so
it holds at a replica on average, and not when many nodes all pick that one's shards in the same instant.
