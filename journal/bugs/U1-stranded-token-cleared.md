# U1: One middleware cleared another's stranded token

**Found by** an independent test of the clients, on real processes.

**How it showed.** Two middlewares had the prefixes `tidemark-token-` and `tidemark-token-chat-`. After a partial request to the chat, the shop's page got `BADTOKEN` and cleared the chat's set-aside cookie.
The chat then lacked the user's message, and did not say so.

**Cause.** The fix of [F24a](F24a-one-prefix-within-another.md) knew a token by the letters `Ag`. The second letter also has the top four bits of the marks, so a set-aside token begins `Ao`.

**Fix.** All three clients take `A` and any of `g` to `v`, which is every spelling of version 2.

**Test.** The shared case `middleware` in `test/clients`.

**Cost.** None.
