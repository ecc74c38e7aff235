# Measuring every request, and a console that costs nothing unwatched

## Latency

A node answers up to 60,000 requests a second, most of them inside the one event that parsed them.

| option | cost for each request | |
| --- | --- | --- |
| time one request in many | least | Reasoned. Rare levels would have no tail, and counts would be estimates. |
| time each in the core | two clock readings | Reasoned. The core's clock stands still during a turn, and it never sees the wait for one. |
| **one reading for each socket read and write, and atomic buckets** | 18 ns on one core, 22 to 26 ns on three | Measured by `BenchmarkCount`, without the one new clock reading that a socket read's requests share. |

That is 0.05% of the 50 µs that a request costs in all. The price is that a pipelined request's time includes its wait
behind a slower one, which is also what its client sees. The buckets are ours, not the Prometheus library's, because
`TIDEMARK STATUS` and the console read them too.

Everything else is worked out from the node's report when someone asks. Side by side on a busy machine, idle nodes took
2.4% of a core both before and after this work. With the console open they took 2.9%, while the old build had drifted to 2.6%.

## Readiness

The obvious answer was the report's `ready`, which needs a strong leader. A load balancer would then empty a region that
is cut off, just when its causal requests are promised to work. So `/readyz` asks only about the regional logs unless told otherwise.

## The console

A browser that asked each node itself would need a route, a certificate and a login for 180 of them. So the serving node
asks, as the viewer, through the same survey as `tidemark status`; viewers share it, and it slows to 60 nodes a second.
History lives in the browser, which leaves nothing to collect when nobody looks.

Under `tidemark dev` the supervisor serves the page, so it survives any node. The control key would have had to go in the
address, so the page has none, and can only cut, heal and send data commands. Other sites are kept out by the browser's own
`Sec-Fetch-Site` and `Origin` headers, and by refusing host names that are not ours.
