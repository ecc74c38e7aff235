# F6a: A repeat that got another command's reply ended the node

**Found by** an independent test on real processes.

**How it showed.** `ONCE r7 ZREMRANGEBYSCORE top -inf 0`, and then in RESP3 `ONCE r7 ZINCRBY top 1 vase`. The node panicked, and so did the next at which the client repeated it.

**Cause.** The `ZINCRBY` got the stored `:0`. The server converted that as a score, took the integer for a length, and sliced past the end.

**Fix.** [F6](F6-one-id-for-two-commands.md) removes the trigger from version 4, but not for older ids. So the server converts only a reply that has its command's shape, and sends any other as it is.
The first byte is not enough to tell: the value from a `SET … GET` is a bulk string too, and as a double its line ends would have broken the protocol.

**Cost.** One parse of each single score that is sent in RESP3.

**Test.** `TestAReplyOfAnotherShapeIsNotConverted`.
