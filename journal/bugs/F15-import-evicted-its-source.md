# F15: An import made a nearly full Redis evict keys

**Found by** an independent test of import and export against real Redis and Valkey servers.

**How it showed.** A source at 95% of `maxmemory` evicted over 800 of its 3,000 keys. Most were then in neither store, and the import succeeded.
A source with a limit on unread replies closed the connection at every attempt, and could not be imported.

**Cause.** A pipeline asked for up to 32 MiB, and Redis counts unsent replies against `maxmemory`. A pipeline that failed was sent again whole.

**Fix.** The import reads `INFO` before each step of the scan and each pipeline of content, and asks for a quarter of the free memory at most. A key that does not fit in half is named and not read.
With under 160 KiB free it stops, unless the policy is `noeviction`. It fails if `evicted_keys` rises, for whatever reason. It uses one connection to each server.
A pipeline is halved when the server hangs up, and a key on which it hangs up three times is named.

The size of a reply is an estimate, least sure for streams. Even connecting takes some memory, so a source that is right at its limit can evict a few keys before it can be asked.

**Tests.** `ASourceNearItsLimit`, `ASourceThatEvicts` and `ASourceThatLimitsReplies` in `TestImportAndExport`.

**Cost.** Three more round trips to the source for each thousand keys. A cache that is full needs a higher `maxmemory` for the import.
