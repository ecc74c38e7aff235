# X3: GETDEL left an expired value, which an extension brought back

**Found by** an independent test of expiry.

**How it showed.** In a cut, `GETDEL` of an expired key answered nil, and the value was back after the heal. `GETEX` with a past date did the same.

**Cause.** Both deleted only a key that exists.

**Fix** (version 6). They remove a hidden value too. They leave a hidden collection, for which they would have given `WRONGTYPE`.
`ZPOPMIN` stays as it was: it names no member, and a job that is popped unseen is lost.

**Cost.** None.

**Test.** `TestARemovalTakesWhatItNamesFromAnExpiredKey`.
