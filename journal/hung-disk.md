# A disk that hangs

**Problem.** A node whose disk hangs hands over what it leads within a second, but goes on answering pings. Its peers
therefore count it as present. If a neighbour then restarts, the leader proposes a change of voters that needs the hung
node's acknowledgement, and the shard stops. `status` called the node "unwell" and named nothing as blocked.

**What the node should do** (all reasoned; the last was then tested with `tidemark fault hang`).

| option | for | against |
| --- | --- | --- |
| exit, and let systemd restart it | simple, and clients' connections close | a thread that waits in the kernel keeps the sockets and the folder's lock, so the exit can hang too; the message may go to the same disk; nothing is left to tell `status` why; a stall of shared storage restarts every node at once |
| replace the process, as after a failed store | that path exists | `exec` waits for the same thread |
| fall silent, and return when the disk answers (chosen) | it takes one store to memory; to the core it is a partition, which the simulator tests on every seed; the node keeps its votes and still reports | stock clients that are tied to the node get `NOQUORUM`, and not a closed connection |

A silent node also refuses cached reads, which would otherwise grow staler without limit.

**What counts as hung.** A write is waiting, and no write or sync of that store has returned. The age of the oldest write
was the first idea, but a large checkpoint on a slow disk can be old and healthy, and all three copies of a shard write it at about
the same time. A full disk answers each retry, so it is not hung: three full disks in a region still serve reads.

**Pauses.** The watchdog counts its own wake-ups, 80 of them a quarter of a second apart, and reads no clock. So `SIGSTOP`, or a
frozen virtual machine, counts as one. Pebble's own health checks were not used, because they go by the clock.

**Twenty seconds** leaves 40 of the 60 that recovery may take, and is far above any stall seen on a working disk. It was not tuned.
