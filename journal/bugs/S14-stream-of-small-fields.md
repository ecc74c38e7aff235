# S14: A stream of very small fields held up its reader's node

**Found by** an independent test of the guards.

**How it showed.** One connection kept reading a stream of 16 MB that had 16 million empty words. Another user spent 6 to 7 s of 20 in waits of over 250 ms.

**Cause.** A range was priced by bytes and entries, but took time for each word. Its reply of 96 MB was also moved a dozen times as it grew.

**Fix.** Each word is priced. Short words are framed in a tighter loop, and a long reply is sized from its first entries. That read went from 452 ms to 77 ms, and one of 4,000 entries of 4 KB from 10.4 ms to 8.2 ms (one run each, on a crowded host). To count words in the limit of 16 MiB would have changed a stored total, and refused writes that work today.

**Tests.** `TestARangeIsPricedByItsWordsAsWellAsItsBytes`.

**Cost.** A reader of such a stream gets fewer turns.
