# K58: with TLS, a client had to be within 250 ms of its region

**Found by** reading, among other limits of the clients.

**Cause.** Go and TypeScript gave a whole dial one second, and a secure login takes four round trips.

**Fix.** A dial has 3 s, as long as a silent connection. A call asks other nodes meanwhile, and [withdraws](F18-attempt-after-its-call.md) what waited for the dial.
Go's `Changes` now also waits 5 s on a frozen node, as the other clients do, and not 20.

**Test.** The shared case `far away` in `test/clients`.

**Cost.** A write that another node has refused can wait 2 s longer for a node that takes no connection.

## The limits that stay

| limit | why |
| --- | --- |
| A strong call fails after about 2 s of a cut, and writes under way end `UNKNOWN`. | The minority must refuse, and cannot learn what the majority did. |
| A cut is told by the text of an error. | A new class would break programs that look for `NOQUORUM`. A test on real nodes pins the text. |
| A wall clock that jumps forward by over 10 s can fail the calls under way. | It is the only sign of a suspended machine, after which a write's id may have been forgotten. |
| After 100,000 writes in doubt, one refusal in 20,000 is reported as `UNKNOWN`. | The record of doubts has a bound, and errs on the safe side. |
| Failures went on for 10 to 14 s after a heal under load. | The nodes were refusing while they caught up. See [the retries](../go-client-retries.md). |
