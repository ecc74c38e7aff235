# A load generator that is cheap, and checks that stay sound

## Cost

The generator shares 32 cores with nine nodes that need 11 to 15 of them for 400,000 requests a
second. The aim was under 10 µs of CPU a request.

| option | cost | how known |
| --- | --- | --- |
| a goroutine and timer for each page, over the Go client | several wake-ups a request, and garbage | reasoned |
| state machines, with a reader goroutine for each connection | a wake-up for each read, and timers that round up to 1 ms | reasoned |
| state machines on threads that poll their own sockets every 250 µs | 7.7 µs a request at 400,000/s (3.1 cores); 34 µs at 20,000/s (0.7 cores) | measured |

The last was chosen. It was measured in one 4 s run at each rate, on a shared machine, against nine
in-memory stand-ins that delayed strong replies by 50 ms. Eventual reads had p50 0.75 ms and p99
5.3 ms at 400,000/s, the stand-ins' share included; strong reads had p50 50.7 ms, so the slow lane's
connection for each request does keep them from queueing behind each other.

A wrong guess: a tick was expected to cost about 15 µs when lightly loaded, and costs about 60. So the
cost of a request falls with the rate. A 1 ms tick gave 20 µs at 20,000/s, but raised p50 from 0.34 to
1.09 ms, so the default stays short.

The price is a small reply decoder of its own, because `resp.Reader` blocks and allocates, and sockets
outside Go's poller. TLS would have to be layered over the connection's buffers.

## Soundness

A check that cries wolf under faults is of no use for fault runs. The trap is a write in doubt: it may
land after a later write and rightly win, so "versions only rise" is false for that key from then on.

- Recording histories and searching them is exact, but too slow at this rate. `tidemark verify` does that.
- Retrying with `ONCE` until the outcome is known would change the offered load during the fault.
- Chosen: one writer at a time for each cart and each item's listing and price. After a doubt the item
  is never edited again, and the cart is no longer compared. Counts and stock keep a range, from
  acknowledged to acknowledged plus doubtful.

So the benchmark has no concurrent writers on one listing or cart. The tests run the checks against a
correct store that refuses, hangs up, and applies doubtful writes late or never, and against twenty
wrong ones.

## A long tail of sizes

An independent driver found a write p99 of 43 ms at 120,000 requests a second, where our `large-values` mix had 8. Our sizes were log-normal and cut off at
32 KiB, and every cart and thread was about as long as the next. `--outsize` adds the tail: that percentage of listings, carts and threads is 8 to 64 times its usual size.

A listing's size is drawn at each write. Fixing it for each item is closer to life, but then a run's bytes depend on whether its seed made an outsize item the most popular.
Values were random text of 6 bits a byte, which no codec of ours shrank but another could have. They are now random bytes.
