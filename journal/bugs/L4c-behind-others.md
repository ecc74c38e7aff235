# L4c: a write waited behind others on its connection

**Found by** a developer who was making or attacking a related fix.

**How it showed.** In a test of the server, a write with an id was started however long the commands before it had taken. In a cut each bare command can take two seconds,
so a thousand of them would hold it for longer than its id lasts, while the client repeats it elsewhere.

**Cause.** A request's time counted from when the core first saw it.

**Fix.** The minute of a write with an id now counts from when it may have reached the socket. The server cuts its timeout to what is left, or answers `OVERLOADED`, just before the core would start it.
The wait in the socket is the time spent between reads since the sender was last caught up with (`reactor/age.go`). What waits on the client's side still cannot be seen.

**Tests.** `TestAWriteThatHasWaitedLongBehindOthersIsNotStarted` and `TestInputCountsAsOldOnlyIfItMayHaveWaited`, with the mutants `late-in-pipeline` and `late-in-socket`.

**Cost.** Two readings of the clock for each read of a socket, and one for each write with an id. The reckoning errs on the old side: a client that keeps its socket full,
and is served less than about 16 MiB of requests a minute, gets `OVERLOADED` for such writes until it is caught up with. So did [one that waited for every reply](A69-batches-in-lockstep.md).
