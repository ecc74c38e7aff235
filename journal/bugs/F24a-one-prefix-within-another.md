# F24a: A middleware cleared the cookies of one with a longer prefix

**Found by** an independent test of the clients, on real processes.

**How it showed.** Two middlewares had the prefixes `tidemark-token-` and `tidemark-token-chat-`. A page of the first failed with `BADTOKEN` and cleared the second's cookie, so the user missed her own write.

**Cause.** The first took `chat-` and the token for one bad token of its own.

**Fix.** In all three clients, a cookie whose name ends in a token belongs only to the prefix that is all the rest. A token is known by its length and its version.

| option | verdict |
| --- | --- |
| End each prefix with a character that no token has | Users' present cookies would be lost |
| Pass over all but tokens of today's length | A token may grow to 64 characters, and junk would stay in the jar |

So a longer token must never have `Ag` to `Av` ([U1](U1-stranded-token-cleared.md)) at 52 characters from its end, or these clients would pass over its cookie.

**Test.** The shared case `middleware` in `test/clients`.

**Cost.** That rule for later tokens.
