# L26: The Go client followed its address to another region, where a repeat counted again

**Found by** a tester who attacked the fix of A33, on real processes.

**How it showed.** The client's one address failed over to `eu` while `us` was down for six seconds. The client moved there, and stayed. The repeat of a causal increment then counted a second time.

**Cause.** [A33](A33-client-never-asked-its-addresses-again.md)'s fix took routes from the addresses with no check. A weaker write's id holds only in its region.

**Fix.** Every new connection first asks its node's region, and is used only if that is the region of the first node that answered.
At first only routes from the addresses were checked. A second tester then counted twice through a learnt address that had come to lead abroad, which was so before A33 too.

**Tests.** `TestAClientDoesNotFollowItsAddressesToAnotherRegion` and `TestAClientSendsNothingToANodeOfAnotherRegion`.

**Cost.** One more round trip for each new connection, within the same second. With TLS and a login, a client must now be within about 250 ms of its region, where it was 333.
