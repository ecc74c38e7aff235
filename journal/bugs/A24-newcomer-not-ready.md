# A24: a drain beside a dead machine took the sound ones out of the load balancer

**Found by** a tester who attacked the fix of L12d, on real processes.

**How it showed.** A machine died, and another was drained. The two that were to stay served every request, but answered `/readyz` with 503 for as long as the move waited.

**Cause.** Since [L12d](L12d-changing-pair.md) a newcomer gets no vote beside a vacant slot. Any replica that was still joining made its whole node unready.

**Fix.** A replica that has no vote because of a move does not count, since its node passes those requests on.

**Test.** `TestANewcomerWhoseMoveWaitsStaysInTheLoadBalancer`.

**Cost.** A field in a node's report. Such a node still says that it is not ready for strong requests.
