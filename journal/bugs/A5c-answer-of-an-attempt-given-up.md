# A5c: the answer to a forwarded attempt that had been given up was thrown away

**How it showed.** Seeds 100019105 and 100019260 of f36b9a3 with `--lasting`: two slow disks beside an absent machine. A strong write with a `ONCE` id, at a node with no replica, ended `UNKNOWN` after 8 s or more.

**Found by** the simulator's seeds.

**Cause.** The node guessed that its first attempt was lost, and made a second. The first was answered a second later, well within the timeout, but nobody listened for it. The second had too little time.
[A5](A5-slow-commit.md) had made the guess better, and no guess is always right.

**Fix.** An attempt that has been given up still answers its call, if it succeeds (`node/forward.go`). Both attempts fall within the call, and the id makes them one write, so either's answer is true.

**Test.** `TestAForwardedAttemptThatWasGivenUpStillAnswers`.

**Cost.** An entry in a map for each such attempt, until its call ends.
