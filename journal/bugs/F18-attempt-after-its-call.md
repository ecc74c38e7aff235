# F18: the TypeScript client deleted a key that nobody had named

**Found by** an independent test of the clients, on real processes.

**How it showed.** A node paused for 500 ms, and a `delete` succeeded at another. The caller put a second key in the same `Buffer`. When the node woke, the client sent it `DEL` of that key.

**Cause.** An attempt held the caller's buffers, and read them only when it was written. One that waited for a dial stayed queued after its call had ended.
The Go client also sent such attempts, though from its own copy. Python's takes only immutable arguments, and sends from the caller's thread.

**Fix.** TypeScript copies buffers before a method returns, also for `scan`, `follow` and `changes`. In TypeScript and Go a call that ends withdraws the attempts that have not been written.
Go's writer takes 64 KiB at a time, so that the rest can be withdrawn while a node is slow to read. A write none of whose attempts left the process now fails without doubt, as in Python.

What the socket has already taken cannot be called back without ending a connection that other calls share. Such a call has succeeded or ended in `UNKNOWN`, and the attempt has its `ONCE` id.

**Tests.** The shared cases `arguments` and `withdrawal` in `test/clients`.

**Cost.** One more copy of each request in Go, and of each buffer in TypeScript.
