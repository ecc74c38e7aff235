# Pipelined bare writes: what can share a commit

## The problem

`redis-benchmark -t set -P 16` got 15,600 writes a second from one node over 50 connections, and 12,300 with no
pipelining. Each bare write waited for the commit of the one before, to get its token. The aim was 150,000.

A connection is promised that each command runs after the last, with its token. So whoever sees a later write, in any
region, finds the earlier one with the token that it got. In the writer's region a bare reader finds it with no token,
since the earlier write was acknowledged first.

## Options

Only the last was built. The others were given up on paper, for the histories below.

| design | why not |
| --- | --- |
| Send them all with the same token | Two shards commit in either order, and stamp by different clocks. |
| The same in one shard only, as separate commands | A lost frame, or an entry that has done enough work, drops the first and keeps the second. The first is then sent again. |
| Give them rising stamps a little in the future, which each shard takes or refuses | If the first comes late, the second may already show. The first must then fail, in a healthy cluster. And a bare reader can find the second while the first is in no log. |
| Pass them from leader to leader as each proposes | Still a hop for each change of shard. A bare read asks only a quorum, which need not include the one machine that has the first write. |
| Log intents in every shard, and then commit; readers wait at an intent | Right within the region. Another region's frontier can fall between the two commits' stamps, and a cut can keep it there. |
| Two phases that agree on the stamps | Right, at two commits a pipeline. But each shard must stop closing time and revealing until it hears the outcome. Every other client's writes and fresh tokens wait with it, and a node that dies stops every shard until a timeout. |
| No order across shards for eventual logins | It would be fast, but the documents promise the order at every level. |
| **Chains:** consecutive writes of one shard are one command of its log | Chosen. It gains little where neighbouring keys are in different shards. |

The limit is general. A token names a time for each region, so a later write may show only when the earlier one is sure
of a stamp that is no greater. A log is sure of that once it has committed the write, or while it holds time still for
it. So without such holds a connection needs a commit for each change of shard. With random keys in S shards, a chain has
S/(S-1) writes on average: 1.2 with six.

`internal/model/command/chain.go` has the argument for chains. Three things were nearly missed:

- A write that changes nothing, such as one that gets `WRONGTYPE`, still adds its key's vector to the token. The stream
  does not pass that on, so the log does.
- An eventual `INCR` does not wait for its token, and the log takes a write's word that its past has arrived. So an
  eventual `SET` may not follow one in a chain.
- A command that waits for its turn was authorized when it was read. It is checked again if the policy has changed.

## What chains gain

Writes a second from `valkey-benchmark` at one node of nine, in three alternating runs. All ran on four cores of a machine
that was overloaded four times over, so only the ratios mean anything. A run timed out after 15 s, which is under 1,070
a second with a tag and under 27 on one connection. The aim of 150,000 is missed for random keys, and was not measured for the rest.

| | chains turned off | chains |
| --- | --- | --- |
| random keys, 50 connections, pipelines of 16 | 719; 867; 1,494 | 847; 838; 1,345 |
| the same with one `{tag}` | timed out; 1,426; timed out | 4,053; 5,412; 8,044 |
| one key, one connection, pipelines of 200 | 29; 27; timed out | 3,809; 2,531; 5,797 |

## Braids: a chain across shards

With random keys, a pipeline of `SET`s still did a fifth of what Valkey does. Two things reopened the third option above.

- **A late write is not a wrong answer.** One at a time, a write that ends in `UNKNOWN` does not stop the next. So it is safe to send all
  the writes at planned stamps, and to acknowledge only those that kept theirs. That check needs no new command in any log.
- **One leader need never be late.** If a lane leads all the shards, it knows every command that is ahead in their logs, and proposes to all in one round.

Version 5 had them behind `TIDEMARK_BRAIDS=1`. They have [since been taken out](#why-the-aim-is-still-missed). [The patch](braids.patch) puts them back, and its `replica/braid.go` has the argument.

| option | outcome |
| --- | --- |
| Planned stamps, sent to any leaders | Safe, but a pause of a millisecond would turn writes into `UNKNOWN`. Not built. |
| Plan only when the logs are idle | Under load they never are, so every round would wait for the last. Not built. |
| Keep a running bound of all tokens that pass the leader | Every write would pay. Reading the few unapplied entries costs under 1% of the lane, and only while there are braids. |
| A stamp of its own for each write | At a few hundred thousand a second the clock would outrun real time. Writes of different shards share one. |
| Lanes of one node agree on stamps under a lock | Not built. It is what a node with several lanes needs, for there a braid still ends at each change of lane. |

**Nearly missed.** A follower that has lost a frame turns one strand away and takes the next. The later write then commits while only the leader has the
earlier, and a bare read that asked the other follower missed it. So with braids a confirmation waits for the leader's answer. The price is that bare reads
wait out an election. A pipeline at a follower is also forwarded, so a leader that dies leaves it `UNKNOWN`, where the follower used to send it again.

**What a test on real processes found.** With no fault, 49 of 7,120 writes got `UNKNOWN` when several regions gave the same keys lifetimes of 30 ms. The round revealed
such a write just ahead of the braid, and its expiry took a stamp that the plan had given away. No order was broken. A braid now ends at a key that is about to be revealed.

Writes a second from `valkey-benchmark -t set -r 100000 -d 300` at one node of nine, on a quiet Xeon of 32 cores, with one leader for each region's shards:

| | 29dfb6d9 | braids |
| --- | --- | --- |
| 50 connections, pipelines of 16, at the leader | 24,500 | 86,700; 86,900 |
| the same at a follower | | 77,400 |
| 50 connections, pipelines of 100 | | 94,800 |
| one connection, pipelines of 200 | | 40,500 |

A later run, on 8c80af61, was slower both ways: 14,500 without braids, and 47,600 to 51,700 with them. The ratio is the same, and the cause was not found.

The aim of 200,000 is missed. The leader's one lane is full, at about 11 µs a write: 42% applies writes, 17% plans them, which is mostly the first cache
miss on each key, and the rest is logs, streams and frames.

**Braids stayed off.** A tester's 147,000 braided writes under faults kept their order. But every machine with four cores or more has several lanes, where a braid ends at
every second key or sooner, while all bare reads would pay by waiting out elections.

## A strong request, and those behind it

The reader used to stop at a bare command until the one before was answered, so requests with a level that came behind
them were not even read. Bare commands now wait in the session. Also, replies that were ready counted towards the 1,024
requests of a connection, which capped it at 25,600 a second behind strong requests of 40 ms. They now count only
towards its 8 MiB.

A bare command behind a strong one still waits for it, since it needs its token.

## What the fault test found

Its first form let bare readers in every region go without a token. Those in other regions then saw a write and missed
the one before it, always where the shard changed. The same happened with chains turned off.
Shards reveal remote writes one by one, and a bare read is promised only what its region has shown of its own key. So a pool that reads two keys on two connections can see that. The test
now gives those readers their connection's token.

The writer had the same fault, which showed in about one run of sixty: it sent each pipeline on a new connection.
A reader in `eu` saw write 720, the first of a pipeline, and missed 716 to 719. Their stamps ended in 121, and 124 to 127.
Nothing orders two connections' writes to different keys, so the writer now keeps one connection.

## Why the aim is still missed

The aim was Valkey's rate for 50 connections in pipelines of 16, with an order that holds through any crash. On a quiet 32-core machine Valkey did 126,600 `SET`s a second.
With no pipeline it did 22,200, at a median of 1.9 ms, so that is what a sync costs there.

**The limit is 31,000.** Two shards' logs commit or lose their entries apart. So if a write is proposed before the one ahead of it has committed, some crash keeps the later and loses the earlier.
A connection therefore needs a sync at each change of shard, and 50 connections with 1.2 writes to a sync of 1.9 ms make 31,000 a second.

**Braids do not escape that.** They keep the order of acknowledged writes only. In the simulator, a follower missed one frame, the leader proposed a braid of two writes, and was killed. The second write stayed and the first
was gone, in both seeds. Without braids a pipeline that a crash cuts off leaves a prefix. So braids were not extended to several lanes, and were taken out.
A strand was an ordinary chain in its log, so old logs replay as before. A cluster that had turned them on should turn them off before its upgrade, since a node without them does not wait for the leader in a bare read.

| design, on paper | why not |
| --- | --- |
| Lanes agree on a braid's stamps under a lock | Each lane sends its own frames, so a plain crash between the two would break the order. |
| Each log prepares its strand, and a second entry gives the verdict. A new leader asks the other shards | Right through any election. But a recovery after a power cut would have to ask too, before it could apply its own log, and a shard in doubt stops all its clients. It takes two commits, where one shard, with one commit, did only 95,100. |
| Propose the next write once all three replicas have handed the last to their log stores | Every disk that has the later write then has the earlier. But two shards can recover from different disks, and the next stamp must be foreseen as for a braid. At 0.7 ms a step it would give about 85,000. |

What remained was the time that a write spends on anything but its sync. Each row is one run of about two seconds, at the leader. The switches were scaffolding, and applied to every write.

| thousands of `SET`s a second | pipelines of 16 | no pipeline |
| --- | --- | --- |
| as it was | 21.7; 21.9 | 15.9; 16.1 |
| no naps, and no spacing of frames | 22.8 | 16.1 |
| **no wait for a round,** and no spacing | 25.6 | 20.0 |
| that, and no naps | 28.3 | 22.2 |
| that, and the lane starts the next write itself, and replies wait for the pipeline's end | 30.2 | 21.6 |
| that, but a round waits up to 1.5 ms for the one before it to be applied | 21.7 | 15.8 |
| braids, with one lane | 77.9 | 14.7 |
| a cluster of one shard, so that each pipeline is one chain | 95.1 | 16.4 |

We had guessed that rounds which wait for each other would share syncs better. They lost all the gain.

So a bare write now **presses** its leader, which starts a round within 0.25 ms unless its lane is crowded. A follower says so in a message of version 6. Writes that name a level keep the longer rounds, since their connections need not wait for them.
Naps stay for [what they save](reactor.md), and replies are not held back for writes, since callers may share the connection.

These are three alternating runs on the same machine, of d5ca0934 against 05d1fd0c, which also lets [replies leave together](bare-commands.md#a-pipelines-replies). Each has 50 connections, and values of 300 bytes in 100,000 keys. Nothing checked the answers.

| thousands a second | before | after |
| --- | --- | --- |
| `SET`s in pipelines of 16, at the leader | 22.9, 22.8, 23.8 | 26.2, 27.2, 26.9 |
| the same at a follower | 17.7, 20.3, 21.4 | 24.9, 25.3, 22.3 |
| `SET`s with no pipeline | 16.1, 16.0, 17.2 | 19.0, 18.6, 19.8 |
| `SET` and `GET` in turn, 16 to a pipeline, at the leader | 33.2, 37.1, 37.8 | 41.2, 40.3, 39.2 |
| the same at a follower | 24.3, 25.6, 26.5 | 29.4, 30.4, 28.8 |

What more rounds cost in CPU, under many bare writes that do not wait for each other, was not measured.
