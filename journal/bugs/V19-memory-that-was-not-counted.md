# V19: Connections held memory that no limit counted

**Found by** two independent tests, on real processes.

**How it showed.** 200 idle connections that had each read 9 MB kept 1,710 MiB. 4,000 that watched 128 keys kept 750 MiB, and 4,000 whose replies waited behind a `BLOCK` kept 1,136 MiB. `INFO` admitted none of it, or 255 MiB.

**Cause.** An empty queue still pointed at its last call, which kept its reply if it was too large to reuse. Watches were never charged. A reply that needed no lane was made first, and then waited for room unpaid.

**Fix.** The queue and the call let go. Watches are charged until they end. A large reply that is already made is paid for at once, or else thrown away: a read is then made again at its turn, and one of the server's own commands gets `OVERLOADED`.
A connection also kept the list of calls of its largest command. And the test showed that the server's own replies have spare capacity, which is now charged.

**Cost.** A `WATCH` of over 16 KiB can get `OVERLOADED`, while less than a quarter of the memory for clients is free.

**Test.** `TestTheLiveHeapIsWithinWhatInfoAdmits`.
