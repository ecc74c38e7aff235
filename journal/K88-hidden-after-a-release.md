# K88: After a release, new writes stay hidden until a token needs them (open)

**Found by** an independent test of the tools, once. 288c6e3 hides them too.

**How it shows.** After `tidemark release`, the region's new writes did not show abroad until some request's token named them. `status` went on advising `release`,
though it and the command's help say that a release ends the wait.

**Cause.** Not traced. By the tester's reading, the code means to pass a released shard only on demand.

**Test.** None yet.
