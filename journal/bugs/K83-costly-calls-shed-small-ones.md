# K83: costly calls on one key made a client refuse small calls on its shard

**Found by** an independent test of the clients, on real processes.

**How it showed.** While 100 goroutines rewrote 5,000 fields of a hash, most small writes through the same client got `OVERLOADED`, unsent. Through a second client, all 208 succeeded.

**Cause.** Nodes ration costly requests apart from the rest. All three clients took such a refusal for an overload of the whole shard, and Go and TypeScript also queued small calls behind large ones.

**Fix.** Requests come in three sizes, and each has its own flows and connections. A small request can be costly too, if its key is large or crowded.
So a refusal that blames the key counts against no other small call. Its own call fails once the budget allows it no retry.

**What stays.** Small requests for large keys still share connections and the budget for retries with other small ones.

**Test.** The shared case `costly` in `test/clients`.

**Cost.** Each call adds up the lengths of its words.
