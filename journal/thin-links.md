# Bulk on thin links

## The problem

[After a cut of 15 s, links that were half used filled with repeats](bugs/A212-thin-links-fill-with-repeats.md), and the regions never caught up. Each shard could put 4 MiB on a link of any rate,
everything else waited behind that, and fixed times then took the wait for loss. Copies, snapshots and the strong logs' own backlogs did the same.

The limit is the backlog divided by the link's spare rate. A load that takes half of a link needs as long as the cut has lasted.

## The design

- **One place.** Package `peers` has a queue of bulk for each peer abroad. Batches, spans, pages and a strong log's committed entries wait there, and leave in fragments of about 10 ms. All else passes them, and shards take turns.
- **The rate is measured from end to end.** The peer acknowledges fragments with their time of arrival. That gives the rate, and the rise of the one-way delay gives the queue, which is held near 80 ms.
- **Loss is shown, and not guessed.** `Passed` says that the peer has had something which was sent later. Until then nothing is repeated: no batch, part, page, probe of Raft's or forwarded proposal.
  This needs only the frames' numbers, so it also works within a region and at version 5.
- **A stream judges by reports, and not by silence.** After a silence it sends no more until a report shows whether the last batches arrived.

## What lost

The simulated figures are for a cut of 10 s, with three senders on a link of 2 MB/s and 80 ms that is half used. The spare rate needs 13.9 s. Each is one run.

| design | outcome |
| --- | --- |
| A second queue in the transport, or a second connection. | Not built. The queue forms in the kernel, a proxy or a router, where the transport neither sees it nor can pass it. |
| A window of the measured rate times the round trip ([the patch](thin-links-window.patch)). | 27.4 s. Both ways are full after a heal, so acknowledgements come in bunches, and the two ways' queues took turns to run dry. |
| A rate, set every 50 ms from what was received. | 19.1 s. But on processes that were short of processors, each pause halved the rate, and 20 Mbit/s carried 14. |
| The same every 200 ms, by the least queue in that time. | It caught up on those processes in 23 s. But with no limit on the link and still less processor time, rates fell to 100 kB/s, and the regions stayed 3 to 6 s behind where the old code had caught up. |
| **Chosen:** a sender goes below a rate that it has proven only once every fragment has been late for 800 ms. | 21.0 s, and the starved processes kept 10 to 30 MB/s. |

Three more things were needed, each of which showed only once the others worked.

- A stream went on from where it had been before the cut, and learned only seconds later that the receiver had a gap. That sent up to a third more than was owed.
- During a drain the frontier's news went to every aggregator abroad once a round. With its frames that took 330 kB/s of each link, and now takes 160.
- A strong log's followers were sent 16 MiB at once, and a probe again at every heartbeat. With strong writes as the load, four times what was owed crossed the link.

## Measurements

In the simulator's grid (0.8 to 3 MB/s, 25 to 60% used, round trips of 10 to 250 ms) the regions caught up in 1.2 to 1.9 times what the spare rate needs, and sent 97 to 119% of what was owed. No strong write failed in the two regions that stayed.

**On processes the aim has been shown only once.** Nine nodes and their proxies shared three cores of a machine with a load average of 150 to 260, on links of 20 Mbit/s. In four runs the regions were still 13 to 32 s behind
after 24 to 36 s, where the spare rate needs 15. The links mostly carried 11 to 19 Mbit/s, and there were 200 to 270 elections in each run that counted them. The two regions that stayed answered 95 to 100% of their strong requests.
Those elections left up to 10 MB of useless batches in the queue, which are now withdrawn. Gentler cuts, shorter pauses and a wider window followed. In their one run, at a load average near 110, the regions caught up in 25 to 28 s, and the two that stayed answered every strong request.
No run was made on a quiet machine. Under the same crowding the old code filled the links with repeats, so the pacing of those four runs left a part of them unused. The drain of a fast link was compared only once, on the same crowded cores: about 12 s, against about 8 before.

## Wrong guesses

- That a step added to every rate would make shares equal at no cost. On a link of 1 Mbit/s it kept a queue of 3 s, which the senders then took for the way's length.
- That a rise in the least delay should let a sender double its rate again. The overshoot raised the least delay once more.

## What is left

- A new sender begins at 1 MiB/s, and doubles about once a round trip. So on a fast link its first 10 MiB take about half a second longer than before.
- Nothing is paced within a region, nor are a strong log's new entries.
- Pings, reports and the frontier's news take 30 to 160 kB/s of each link between regions of three machines, whatever its rate.
- The link rests between one leap and the next, so [batches take over](bugs/A401-leaps-over-thin-links.md) once a leap gains little.
