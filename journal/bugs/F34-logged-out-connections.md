# F34: clients kept connections that a node had logged out

**Found by** an independent test of the clients, on real processes.

**How it showed.** A user was removed and put back. For 4 s afterwards, 16 of 20 calls got `NOAUTH`.

**Cause.** The node makes such a connection a stranger's for good, and all three clients went on using it.

**Fix.** `NOAUTH` ends the connection, and its calls try new ones. It took none to be in doubt, [which was wrong](F34c-writes-behind-a-logout.md).
If the user is still gone, the new login fails. A client that has logged in before reports that as `NOAUTH`, as it did on the old connection.
So does a call that can open no new connection. The first form of the fix said `UNAVAILABLE` there, which a test of reloading caught.

**Test.** The shared case `logged out` in `test/clients`.

**Cost.** Each call of a removed user dials once.
