# F19: middleware dropped tokens, so a user missed her own write

**Found by** an independent test of the clients, on real processes.

| how it showed | cause | fix, in Go, TypeScript, WSGI and ASGI |
| --- | --- | --- |
| A WSGI handler wrote after `start_response`, and the next region showed an empty cart. | The token was taken when the status was given. | The status is held back until the body begins. |
| A Go gateway that read a key lost the write of the service behind it. | It replaced the service's header. | Tokens in the response's header are joined to the session's, and get cookies too. |
| An old token in the header removed a good cookie. | Any `BADTOKEN` cleared every token. | The call that fails halves the list with `MERGETOKENS` until it has the bad ones. Only those are cleared. |

The search is a part of the call, since Node.js writes headers in a method that cannot wait. It stops at 16 bad tokens, so junk cannot cause much work.

**What stays (K59).** A handler's calls after the first byte of its body reach no cookie, since the headers have gone and browsers take no cookie from a trailer.
Holding back whole bodies would end streaming. Such a handler sends its token in the body.

**Test.** The shared case `middleware` in `test/clients` is one table for all four. Two of its rows had demanded that good cookies go with a bad one, and now demand that they stay.

**Cost.** A request with a bad token makes a few more calls. Go copies the headers of a response that calls `WriteHeader`.

**What the fix brought (F19r).** An independent test of the clients found that a gateway with no call of its own keeps a bad cookie, since it
drops the service's `Tidemark-Token: -`. To clear cookies on that would bring back F19, and miss a bad cookie beside a good one.
Not tried: set a short-lived cookie that has the next request check its tokens with `MERGETOKENS`.
