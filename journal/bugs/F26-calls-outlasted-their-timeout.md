# F26: calls outlasted their timeout

**Found by** an independent test of the clients, on real processes. Reading the three clients then showed the second cause.

**How it showed.** A Python read of 1 MiB that was allowed 0.5 s took 16 s over a slow link, beside two sound holders.

**Causes.** Once a reply had begun, Python let redis-py read all of it, and bounded only each wait. Sending was built alike.
And in all three clients, merging a session's tokens before or after a request had a timeout of its own, so a call could take twice its time.

**Fix.** Python sends and gathers without waiting, in the loop that keeps the deadline and asks other nodes. It gives redis-py only whole replies.
A deadline in the socket alone would have ended the call, but not moved it to a sound node. redis-py 4.3 cannot resume a reply, so the client finds a reply's end itself.
In every client, a call has one deadline for all its parts.

**Tests.** The shared cases `endless reply` and `one timeout` in `test/clients`.

**Cost.** Python passes over each reply's headers twice.
