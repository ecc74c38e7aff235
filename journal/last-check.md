# The last check of the release

A model that wrote none of the product listed its promises, and wrote a load and a checker of its own. Those share no code with the repository, and are not kept in it.
They ran against unchanged programs, as separate processes, on eight cores of a shared Xeon.

**No acknowledged write was lost, and no answer was wrong.** The check missed one wrong answer that [the fixtures found](#the-count-of-keys).

## The load, and what is checked

About a hundred clients send 2,000 to 2,500 requests a second, and record each with its times and its reply. Most roam between regions.
A write in doubt is repeated under its `ONCE` id until it is answered, so the record says exactly which writes took effect.

| clients | what they do | what must hold |
| --- | --- | --- |
| diaries | Each of 24 users writes her own strings, counts, hashes, sets and sorted sets, at all levels and in one chain of tokens. She also uses `MULTI`, `ATOMIC`, `MSET` and `EVAL` on up to 18 keys, repeats old ids, and reads the others' keys. | A model gives every write's reply and every state of a key. Vector clocks then give the oldest state that each read may show (P8, P9, P11, P22, P26, P27, P121, P162). |
| strangers | They read those keys with no token: bare, strong, eventual and with `FRESH`. | Each shows what had been acknowledged or shown in time (P6, P23, P79, P120). |
| banks | Many clients add to three counts and a stream in one transaction, with and without a watch. Others use `INCR` and `IFEQ`. | The count gives a linear order. No read shows a part, and no watch misses a write (P6, P160 to P162, P166). |
| followers | They follow the banks' streams and a chat with `XFOLLOW`, and keep a cache of the diaries by `CHANGES` alone. | Each entry comes once and after its cause, its token finds its transaction, and the cache ends right (P25, P110, P130). |
| the shop | Reservations end near their deadlines. Carts are extended just in time while another region refills them. Movers use `PARTIAL`, and all regions count views. | P24, P90, P100 and P170. |

At the end every node is asked for every key, and must agree with the model (P3, P12, P50). A backup from the midst of the run is restored into a new cluster of another size, and is judged as one causal snapshot (P56, P57).
Nine in ten requests must be served in the final calm and during a rolling restart. In a cut that goes for the weaker requests of clients who stay, and the majority's strong reads, while the minority may answer no strong request (P7, P10, P19, P32, P85).

The checker was tried on a sound record with one answer changed at a time. It caught all 25 such changes, each under the rule that was expected. It also fails a record in which everything is refused.

## The faults

A run lasts two to three minutes, on 9 or 15 nodes, and begins a fault every few seconds. Nodes are killed, stopped, paused, isolated, slowed and skewed, and their disks hang.
Regions are cut off, some for long enough that the backlog goes as spans or as a copy. One machine, two, a region or all of them lose power, often with writes that a hung disk has not made.
Disks are emptied, put back to an old copy, swapped for wrong ones or damaged, and machines are drained and added.

A whole region's disks are also emptied and struck. The clients pause for two seconds before that, so that every write has left the region and none may be lost.

## The runs

| code | runs | minutes of load | requests | of those, answered | violations |
| --- | ---: | ---: | ---: | ---: | ---: |
| fd837443 to c6c96288, while the last mends landed | 21 | 56 | 7,485,030 | 7,255,766 | 0 |
| f38398f5, which has all of them but one | 12 | 34 | 4,734,521 | 4,551,960 | 0 |
| 18725882, which also mends the count of keys | 5 | 12 | 2,010,108 | 1,940,937 | 0 |

Two clusters often ran at once, and the minutes count both. Of the last 17 runs, 12 had the default settings, and those lasted 34 minutes. The others had caches of 1 MiB, local disks or a round of erasure each minute.

Those 17 had 355 losses of a node's power, 228 kills, 144 cuts, 122 hung disks and 45 pauses. They emptied 56 disks, damaged 39 files, and struck a region's disks 10 times.
In them 13,662 writes were in doubt and were settled by a repeat, and 32,589 replies had set part of a token aside.

Four of them began on 18d0064d, one of those with 18725882 as the new release. Under the same load, about half of the nodes were rolled forward, and that mixed cluster met faults.
On nine nodes they were then rolled back. Then all were rolled forward, and `upgrade` was run.

## Two machines at once

[A run on 36 machines](where-the-time-goes-first-run.md#two-machines-at-once-with-in-sync-sets) had left a doubt. Shards waited for "the earlier disks", and a read-back during that wait missed 145,000 keys.

The scene was rebuilt on 15 processes with 20 shards, and with that run's code, 957a684e. A follower stuttered and lagged until it was left out of its sets, and two of its neighbours then lost power for 22 s under load.
Four of their eight shards went on alone. Late, stuttering or cut-off returns did not bring the wait about. It came when the two were slow to set their stores aside, which is the cause that [A82](bugs/A82-rejoining-a-lone-voter.md) names.

| code | in-sync sets | the scene | waits for earlier disks | acknowledged writes | missing in any region at the end |
| --- | --- | --- | --- | ---: | ---: |
| 957a684e | on | two machines, slow to set a store aside | yes, until `trust-disks` | 15,116 | 0 |
| 957a684e | on | two machines, and the other three 2.4 s later | yes, until `trust-disks` | 8,576 | 0 |
| fd837443 | on | the first | no | 17,103 | 0 |
| fd837443 | on | the second | no | 7,170 | 0 |
| fd837443 | off | the first | no | 13,616 | 0 |
| fd837443 | off | the second | no | 7,782 | 0 |

During the first wait, eventual reads in the other two regions missed 41% of a sample of 4,000 acknowledged keys, since a stopped shard holds back its region's writes. That would explain the 145,000.
Every causal, strong and bare read was right or was refused, and no refused write ever showed. So that wait loses nothing on processes, and both of its mends hold. The 36 machines' own data was not read again.

## Aimed attempts

| mend or feature | what was tried | result |
| --- | --- | --- |
| The mark that keeps 18d0064d out of a folder from version 3 | That release was started on a marked folder, on one without its outer identity, on a refilled one, and after a power cut. | It refused each, and changed nothing. On an empty or unmarked folder it starts, but its peers refuse its frames and it answered no read. |
| The archive of an idle shard | Three members missed 86 MiB of a shard of 230 MiB, which then stayed idle. | All three caught up from logs or archives, with the right values. The archives were gone within 40 s of that. |
| Automatic erasure under faults | With `erase_within = "1m"`, each node's files were searched for the values that had gone before the time which it reported. | None of about 127,000 was found, counting each node apart. On nodes that hold every shard, the same search found every live value. A round took over a minute while keys kept expiring, and a restart begins it again, so several nodes had none to judge. |
| A failed `WATCH` before a transaction with no keys | The watch failed in a cut, and `EXEC` came after the heal. | It answered nil. |
| A transaction that only tombstones make too large | It was sent with one id while a region was away, and again after the heal. | It got `OVERLOADED`, and then took effect once. |

### The count of keys

The load did not ask for `DBSIZE`, and so could not have found [the count that stayed too low](counting-keys.md). It has since compared that with `SCAN` in each region, but that alone does not fail on the faulty code.
It takes keys that were deleted at version 3 and are written again at version 5. With 600 such keys, f38398f5 counted 0 in the other two regions, and 18725882 counts 600.

## The standing check

All 79 scenarios ran on 18725882, eight clusters at a time, with 5.2 million recorded requests. **None showed a loss or a wrong answer.** But only 68 passed, and one more failed as A1a has it fail.

| scenarios | what failed | what followed |
| --- | --- | --- |
| `bad-day`, `long-pause`, `hostile`, `backlog`, `moves`, `hung-disk`, `rebuild`, `converge` | Some requests were refused, or took over their second. The machine had other work too: something waited for a core for 60 to 67% of each run, and for the disk for 31 to 53%. | Each ran once more with the same seed, three or four at a time on 18 cores, where a node has one lane. All eight passed. So the failures are put down to the machine, but that is not proved for two lanes. |
| `long-pause`, besides | A write with an id was refused on a connection that had been silent for two minutes. | That is version 5's documented rule. The check's clients now close idle connections. |
| `logins` | A read straight after a heal got `BEHIND` at once. | That is P170. The scenario now waits a second first, and passes. |
| `strike-running` | A region waited for an operator, although only one disk was lost. | This is a real stall, and a new trigger of [A82](bugs/A82-rejoining-a-lone-voter.md). The strike that `status` prints ends it, and lost no write. |

An earlier start, on f38398f5, was stopped after seven scenarios, because the whole test suite was running beside it. Five of them had failed. Four were refusals or a late reply, and
`swap-storm` had met another new trigger of A82. So that scenario can fail again.

## Seeds and mutants

At 3bdac738, one of 2,500 fresh seeds failed, with a shard that waited for an operator. The wait is the documented one for a snapshot beside a lagging disk, and the simulated operator was wrong not to act.

All 711 mutants ran at that commit, and four survived: `bare-regained`, `strong-orphan-mark`, `purge-bound-in-doubt` and `lone-late-word`. Their scripts or rows were mended, and each is now caught.

## False alarms

Each of these was the tester's own mistake.

- An extension seemed lost, but its `PEXPIRE` had been held up for five seconds and had found the key's next life.
- Erased values seemed to stay in the logs. The load had repeated old writes under their ids, and a repeat brings its value to the log again.
- In two runs a feed's cache was stale. Its reader was too slow, and was still listing after a restart when the run ended.
- One region never recovered. The script's `strike` had also named a drained machine, and the tool then refuses the whole command and says why. That run has no verdict, and is not counted above. The right command ends such a wait.

## Not covered

This check had no overload, full disk, TLS or rights, and did not use Tidemark's own clients. No cut lasted over 15 s, no run had over 100 MB of data, and no fault destroyed a write's last copy.
It did not judge whether replies came within their `TIMEOUT`. Concurrent writers met only on counts, streams and carts that expire. The [standing check](../test/promises/README.md) and the simulator cover most of the rest.
