# Keeping hot threads running

## The problem

On the EPYC machine, nine nodes' threads waited 4.5 s a second for a processor at any load, beside 12 to 24 idle ones. On the Xeon, with a later kernel,
they waited 0.1 to 0.6. The likely cause, which we did not prove, is that the kernel moves a thread that a socket wakes to its waker's processor, and
takes an idle virtual processor for a busy one. Two lanes that meet there hold each other up for a time slice.

## Options

Each was a switch, and all nodes changed switches together every second, in random order. These are the median seconds of six runs, 10 to 12 seconds for each
row, at 420,000 requests a second on the EPYC, with [one leader](one-leader.md). The switches and scripts are in [threads.patch](threads.patch), against 29dfb6d9.

| | write p50, ms | p99 | read p99 | cores | waiting for a processor, s a second |
| --- | ---: | ---: | ---: | ---: | ---: |
| none | 5.8 | 14.9 | 5.9 | 14.5 | 4.5 |
| loops wait in the kernel, and not in Go's scheduler | 5.9 | 16.1 | 6.3 | 14.1 | 4.0 |
| that, and the log's committer too | 5.6 | 16.0 | 6.6 | 14.4 | 4.0 |
| that, and a lane never naps | 5.9 | 16.8 | 7.1 | 14.2 | 3.9 |
| **a lane always naps** | **5.0** | **12.9** | **5.2** | 14.3 | 3.6 |
| a lane spins | 4.9 | 13.7 | 5.5 | 15.8 | 3.4 |
| waiting in the kernel, and each node's threads on three processors and four shared | 5.2 | 14.6 | 5.6 | 14.2 | 3.9 |
| waiting in the kernel, and a processor for each lane | 4.9 | 13.3 | 5.1 | 14.5 | 2.9 |
| and for each clients' loop | 4.9 | 13.5 | 5.3 | 14.5 | 2.7 |
| and the other threads on one of their own and four shared | 4.6 | 12.2 | 4.9 | 13.9 | 2.4 |
| a processor each for the lane, the clients' loop and the committer | 4.2 | 12.1 | 4.2 | 14.3 | 3.6 |

## The choice

A loop naps while it is busy more than half of the time (`reactor.pace`). A timer wakes a thread where it slept, so nobody drags it away. That gives most of
what pinning does, costs no CPU, and needs no knowledge of who else is on the machine. Pinning would gain up to 0.8 ms more, but two nodes
that chose the same processors would lose far more than that.

At 20,000 requests a second, waiting in the kernel saved 7% of the CPU (7.0 and 6.8 cores, against 7.5 and 7.4). It stays out, since an earlier trial found that it
doubles the p99 on crowded cores, and a node cannot tell whether its cores are crowded.

Huge pages for Go's heap saved 3 to 6% of the CPU in single runs on both machines. We left them out: on these virtual machines the first touch
of a huge page has taken a third of a second, and a collapse holds the process's memory map meanwhile.

## With two lanes

With [two lanes a node](one-leader.md#a-second-lane), each lost its processor for 5 to 10% of the time. We guessed that priorities or pinning would now matter more. They did not.
These are median seconds at 520,000 on the EPYC (Linux 6.18), switching as above. Seconds in which the host took over 1.5 processors are left out, which left one to ten for each cell,
so only large differences count. [threads-again.patch](threads-again.patch) has the second half's switches, against 04c2d814.

| a causal write's p99, ms | one lane | two |
| --- | ---: | ---: |
| nothing | 15.7 | 11.5 |
| the loops' threads at nice -15 | 15.4 | 12.0 |
| the same threads in the real-time class | 18.4 | 13.8 |
| all other threads in the batch class, so that they preempt nobody | 15.5 | 12.6 |
| the loops never yield to Go's scheduler | 15.6 | 11.4 |
| nothing, in a second set of runs | 13.8 | 11.9 |
| a processor for each lane, which the node's other threads keep off | 14.2 | 11.7 |
| and one for the clients' loop | 18.9 | 18.3 |
| a processor for each lane, and rounds of 1.2 ms | 15.6 | 12.1 |
| ten of Go's processors, and not six | 14.5 | 10.8 |

A thread that is favoured only passes the wait to the next one that the write needs, or to the load generator. Nothing was kept.

A leader allocates about 150 MB a second there, nearly all in copies of entries, frames and rows. Reusing the buffers that have one owner would save about a quarter of the collections,
and by the timeline's shares about 2% of the p99. That could not have been measured, so it was not built.
