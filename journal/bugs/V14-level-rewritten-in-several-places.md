# V14: An eventual read waited for its token behind a `WATCH`, and `TIME` joined a partial pair

**Found by** an independent review, on real processes.

**How it showed.** In a cut, `EVENTUAL token GET` got `BEHIND` if its connection was watching any key. And `CAUSAL U,V PARTIAL TIME` answered with one token, which says that nothing is stranded.

**Cause.** Several functions each rewrote a request's level or token. One made the read causal and kept its token. Another returned before tokens were set aside.

**Fix.** `decideWaits` now says what a call waits for, from the client's own level. The read behind a `WATCH` still sees all that the region has, but the backend is given no token, and the client's is added to the reply. `TIME` is treated as an eventual read.

**Cost.** None.

**Test.** `TestAnEventualReadBehindAWatchWaitsForNoToken` and `TestTimeKeepsAStrandedTokenApart`.
