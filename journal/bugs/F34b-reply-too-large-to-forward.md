# F34b: A reply of over 96 MiB could not be forwarded

**Found by** an independent test of the collections.

**How it showed.** Two regions each added 9 MiB of entries with empty words to a stream in a cut. A node that did not hold the stream then answered `XFOLLOW` with `NOQUORUM`, after its 100 MB had been built and dropped 16 times.

**Cause.** The bound on a frame is derived from what a key stores. An empty word is one byte there, and six in RESP.

**Fix** (version 4). A reply that no frame has room for travels packed, with a varint for each word, and so is about as large as its key. Before version 4 it gets `ERR` at once, with the advice to use `COUNT`.
Ending `XFOLLOW` early was reasoned about, but would have left `XRANGE`.

**Test.** `TestANodeThatLacksAStreamOfTinyWordsCanReadItWhole`.

**The rest of F34.** The case of a far region's tries at a lock of 5 ms was run again, and all 198 were answered. Nothing was changed for it here.
The log now goes by its leader's reading of the time ([F4](F4-lifetimes-ended-early.md)), which is the likely reason.
[F20](F20-stock-libraries.md) has connect-redis's `clear()`.
