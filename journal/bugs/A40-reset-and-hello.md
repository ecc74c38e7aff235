# A40: The sixteenth `RESET` closed a connection, and a refused `HELLO` logged in

**Found by** a tester of the clients, on real processes.

**How it showed.** On a secure cluster, a pool that cleans each connection with `RESET` and `AUTH` lost it in round 16. And `HELLO 2 AUTH user password SETNAME "my app"` was refused for its name, but had changed the user.

**Cause.** A stranger may send 16 commands, and a login did not end that count. `HELLO` acted on each option as it came.

**Fix.** A login clears the count. `HELLO` checks all of its options first.

**Tests.** `TestAPoolMayResetAConnectionForEver` and `TestARefusedHelloChangesNothing`.

**Cost.** None.
