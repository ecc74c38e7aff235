# F46: `compare` took the cluster to have keys that had expired

**Found by** an independent test of the operator's tools, as a lead, and then shown on real processes.

**How it showed.** A line gave the cluster's value for a key that no read showed. And the fields of a hash that had expired for lack of a given-up `PERSIST` passed for present, against [K79](K79-compare-omitted-expired-keys.md).

**Cause.** An expired key keeps its cells until it is reclaimed, for half a minute or for as long as a region is away. `LOOKUP` gave them as they were stored.

**Fix.** It gives them as they will be once reclaimed, by the rule that a backup uses. So it does with what is left over from a key's earlier life. The tool could not do that, since it sees only the cells that the copy has.

**Cost.** Two more reads for each key, and for one that has expired a scan of it in each page. No format changed.

**Tests.** `TestALookupFindsLiveOnlyWhatAReaderWould` and `TestCompareGoesByWhatClientsSeeOfDeadlines`.
