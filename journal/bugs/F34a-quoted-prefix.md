# F34a: A prefix with a pattern's special byte could not be scanned

**Found by** an independent test of the collections.

**How it showed.** A user who may read `shop[7]:` got `NOPERM` for `SCAN` and `CHANGES` with `MATCH shop\[7\]:*`.

**Cause.** A pattern's literal start ended at the first backslash.

**Fix.** A quoted byte is part of it.

**Test.** `TestEveryMatchBeginsWithItsPatternsStart`.
