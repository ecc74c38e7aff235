# A68: a client that read its pipeline steadily was disconnected

**Found by** a tester of clients.

**How it showed.** A client pipelined 300 reads of 100 KB and took a reply every 0.2 s. It was disconnected after 18 to 40 s, in four runs of four, though the limit is ten seconds for a reply.

**Cause.** The deadline was set once for all the replies that were ready, which may be 8 MiB.

**Fix.** The writer that waits for a client moves the deadline as it begins each reply (`server/reply.go`). It gets that far only when the socket has taken the reply before,
but for the 32 KiB of its buffer. So a client that does not read is cut off as soon as it was, and the bounds on memory are unchanged.

**Test.** `TestTheTimeToTakeAReplyIsForEachReply`, which also has clients that never read, stop reading, and dawdle over one reply. The tester's client now gets all 300.

**Cost.** A client that reads slowly can keep its 8 MiB for longer than ten seconds on one connection. It could before by connecting again, without reading at all.

**What is left.** The node sees only what its kernel takes, and that makes room in steps, which on a fast link can be a megabyte or more. A client that reads less than a step in ten seconds
looks like one that has stopped.
