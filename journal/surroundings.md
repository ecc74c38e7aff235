# A node and its surroundings

Faults that users of similar systems have met were tried on real processes. None lost a write, but several stopped
nodes, and `status` misnamed others. Each figure here is from one run on a shared machine.

## The log

**Problem.** With the readers of standard error gone, one node's death killed the other eight: each logged the loss, and
Go ends a program that writes to a broken descriptor 2. A full pipe cut a node's links, since only the core had a queue.

| option | outcome |
| --- | --- |
| give the transport the core's queue too | not built: it leaves the stores, the start, the exit and every later caller |
| one queue of bytes under the process's only logger | chosen: 0 of 8 die, and no code has a logger that can wait |
| also stop descriptor 2 from blocking | chosen: the runtime writes a panic there itself, and a full pipe would hold the process, with its ports and locks |

Not blocking is a property of an open file, which a shell's other children may share. So a pipe is opened again where
Linux allows it. A socket, as from the journal, has only this process's writes. An exit waits for a line until that is a
second old, so a log that has already stalled costs nothing.

The queue holds formatted lines, and not records, so it is bounded in bytes and holds no reference to live state.
A log *file* on a hung disk can still hold up an exit or a panic in the kernel. Nothing in a process can prevent that.

## Names

**Problem.** The second allowed for connecting covered the lookup too, so one silent name server of two kept a restarted
node out for all of 90 s. One dead node made the other eight send 250 queries a second.

A longer timeout was rejected, since it is what brings a healed link back quickly. Lookups now run in the background, at
most one a second for each host (13 queries a second in the same test), and the last good answer is used if they take
over 200 ms. Memory alone would leave a node that restarts during an outage unable to find even its own address, so the
answers are saved in the data folder. A stale one does no harm, since peers check names. If a node's own is no longer
on its machine, it waits for the name server.

## Descriptors

**Problem.** Under a limit of 1,024 files, 1,100 idle connections to each node restarted a region in 6 s. At the other
end, Pebble kept 1,000 tables open whatever the limit: over 4,000 tables, a read cost 53 to 61 µs against 16.

Making a store wait for a descriptor was rejected: the leak would then stop writes instead. Each use has a fixed share.

| limit, with nine nodes | clients | state store's tables |
| ---: | ---: | ---: |
| 600 | 183 | 123 |
| 1,024 | 397 | 265 |
| 65,536 | 8,192 | 48,792 |

## Certificates that have expired

`tidemark reload` could not reach such a node. Letting it accept an expired certificate was rejected, as it would send an
admin's password to whoever had an old key. Instead a node whose chain has expired looks for good files twice a second.
It takes only those, and leaves users and prefixes to a reload.

## Files that are edited by hand

One call decodes all text. The harm came after that: Go's PEM reader passes over a damaged block in silence, so `certs`
took the nodes' certificates for untrusted, and replaced them. All inputs are now checked before anything is written.
Trying some 70 variants of four files found one more fault: an unreadable `--ca` was reported as a missing one.

## The clock and the network

A peer's reading of its clock is as old as its frame. Under a lag of 2 s, `status` said that the clock was 2,020 ms off.
Subtracting half the round trip assumes equal delays, which a fault need not have. The report now gives only the part
that no split of the round trip explains: 0 ms under that lag, and 369 ms for a true 400 ms. The time that a node goes
by is chosen as before, so a lagging node still follows a median that is late by its lag.

## Checking before a rolling restart

Comparing the tool's own formats with a node's says nothing of the program on that node's machine. So the node runs
what is installed at its own path, with `node --check`. That cannot see a program which the restart command itself
installs; such a command should run `node --check` first.

## A backup beside a paused region

Each of three holders took its whole 15 s, so the failure came after 45 s. A shorter timeout would also cut off a node
that is rightly waiting. A command now keeps its time only while its node answers pings, and the failure took 20.5 s.
