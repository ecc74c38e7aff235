# L20: A read that got `WRONGTYPE` could be followed by an older one

**Found by** the review of 0b1e928.

**How it showed.** A value was replaced by a cart. A causal `GET` in `us` got `WRONGTYPE`, and the same client's next one, in `ap`, got the deleted value.

**Cause.** An error carried no token, although it can tell as much of a key as a reply does. The same held for a value that is no integer,
an overflow, a key that is full or too large, and the repeat of any of those under `ONCE`.

**Fix.** Whatever comes of evaluating a command has the past that a reply would have (`call.Answer`), and keeps it when it is forwarded. So do a strong request's
refusal of a key that is too large, and a command on several keys whose error tells of any of them.
A connection's session takes that past. After a level, the error's text ends with `; token=` and the token, which the Go client's session takes.
A bare command's error is worded as before, for the libraries that compare it with Redis's.

**Tests.** `TestAReadThatSawANewTypeDoesNotGoBack` and `TestEveryErrorThatTellsOfAKeyAdvancesTheToken` in the simulator,
`TestAnErrorThatTellsOfAKeyAdvancesTheToken` for the server, and `TestASessionTakesTheTokenOfAnError` for the Go client.

**Cost.** An addition to the wire protocol: 60 more characters at the end of those errors, whose first word is unchanged. A client that ignores
them is as it was. A forwarded error is 25 bytes longer.
