# A19: a node closed a connection for the time that it had itself stopped reading

**Found by** a tester of the clients, on real processes.

**How it showed.** A read waited 13 s in a cut, with 8 MiB of writes pipelined behind it. The node stopped reading in the middle of the last, and then closed the connection, since that command had taken over 10 s to arrive.

**Cause.** The clock on a large command went on while the parser waited for room.

**Fix.** Its deadline moves by as long as the node waited. For a command that is refused, the clock starts only once the refusal has found room.

**Tests.** `TestAClientIsNotBlamedForTheTimeThatTheNodeDidNotRead` and `TestNorIsItBlamedWhileARefusalWaitsForRoom`.

**Cost.** None: the connection's memory has the same bound, and its earlier requests held it for as long already.
