# F34c: Writes behind a `NOAUTH` were reported as refused

**Found by** an independent test of the clients, on real processes.

**How it showed.** A user was removed while its client made strong reads and writes. Of 50 writes that failed with `NOAUTH`, up to 32 had taken effect in Go, and 12 in TypeScript.

**Cause.** [F34](F34-logged-out-connections.md)'s fix took one `NOAUTH` to speak for all that waited on the connection. But [a read gets it as it ends](P66-removed-user-read-on.md), when the writes behind it have begun.
Python has one attempt on a connection, and 288c6e3 did not have the fault.

**Fix.** Only the attempt that got `NOAUTH` counts as refused. The others that were sent are in doubt, as on any broken connection. They are repeated with their ids if the user can still log in, and otherwise end `UNKNOWN`.
To read the remaining replies first would leave fewer in doubt, but needs a further state in two clients' connections.

**Test.** The shared case `behind NOAUTH` in `test/clients`.

**Cost.** Some writes that the node did refuse now end `UNKNOWN`.
