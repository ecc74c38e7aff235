# L26: The Go client followed its address to another region, where a repeat counted again

**Found by** a tester who attacked the fix of A33, on real processes.

**How it showed.** The client's one address failed over to `eu` while `us` was down for six seconds. The client moved there, and stayed. The repeat of a causal increment then counted a second time.

**Cause.** [A33](A33-client-never-asked-its-addresses-again.md)'s fix took routes from the addresses with no check. A weaker write's id holds only in its region.

**Fix.** The client notes its region when it is dialled, and ignores routes from its addresses whose nodes name another.

**Test.** `TestAClientDoesNotFollowItsAddressesToAnotherRegion`.

**Cost.** One `INFO` in `Dial`, and one whenever the addresses are asked again.
