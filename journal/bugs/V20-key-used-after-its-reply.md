# V20: A lane read a strong request's key after the server had reused its bytes

**Found by** an independent review, with the race detector.

**How it showed.** A strong read with a short `TIMEOUT` was answered while its receipts were still being listed. No wrong answer came of it.

**Cause.** The server reused the words of every read, and the core could not tell which requests those were.

**Fix.** `Request.KeepsBytes` says who owns them. Strong requests now have their own, as writes do. Race builds overwrite the others' as they are recycled, so that any later use shows.

**Cost.** Two small allocations for each strong read.

**Test.** `TestAStrongReadKeepsItsKeyAfterItsReply`.
