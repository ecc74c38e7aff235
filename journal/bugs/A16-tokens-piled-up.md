# A16: a cut destroyed a session of the Go client that merged a token before each call

**Found by** a tester of the clients, on real processes.

**How it showed.** A queue's consumer merged each message's token, and made a strong call. In a cut those failed, as they should. After 1,024 of them the session overflowed, and every later call got `ErrBadToken`.

**Cause.** A node merged the tokens for each call, but the session kept the result only if the call succeeded. The bound also counted tokens that concurrent calls had left.

**Fix.** The session keeps what a node has merged at once, and only tokens from `Merge` count against the bound. It still overflows if it is given 1,024 while no node of its region can be reached, since only a node can merge them.

**Test.** `TestTokensDoNotPileUpOverCallsThatFail`.

**Cost.** None.
