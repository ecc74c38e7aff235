# F19: middleware dropped tokens, so a user missed her own write

**Found by** an independent test of the clients, on real processes.

| how it showed | cause | fix, in Go, TypeScript, WSGI and ASGI |
| --- | --- | --- |
| A WSGI handler wrote after `start_response`, and the next region showed an empty cart. | The token was taken when the status was given. | The status is held back until the body begins. |
| A Go gateway that read a key lost the write of the service behind it. | It replaced the service's header. | Tokens in the response's header are joined to the session's, and get cookies too. |
| An old token in the header removed a good cookie. | Any `BADTOKEN` cleared every token. | The call that fails halves the list with `MERGETOKENS` until it has the bad ones. Only those are cleared. |

The search is a part of the call, since Node.js writes headers in a method that cannot wait. It stops at 16 bad tokens, so junk cannot cause much work.

**What stays ([K59](K59-calls-after-the-body.md)).** A handler's calls after the first byte of its body reach no cookie, since the headers have gone and browsers take no cookie from a trailer.
Holding back whole bodies would end streaming. Such a handler sends its token in the body.

**Test.** The shared case `middleware` in `test/clients` is one table for all four. Two of its rows had demanded that good cookies go with a bad one, and now demand that they stay.

**Cost.** A request with a bad token makes a few more calls. Go copies the headers of a response that calls `WriteHeader`.

**What the fix brought (F19r).** An independent test of the clients found that a gateway with no call of its own keeps a bad cookie, since it
drops the service's `Tidemark-Token: -`. To clear cookies on that would bring back F19, and miss a bad cookie beside a good one.
After `token-key retire`, 20 of 20 requests failed. The cause is that only a call of the gateway's own ever asked a node about its cookies.

**The fix of F19r.** A response that passes on a service's header gives its cookies the value 2 in place of 1. A request that brings such a cookie,
or over eight of any kind, has the search for bad tokens run before its handler, for a second at most. Bad tokens stay in the session, so the service still
fails that request. They are cleared if the response passes on a service's header, so a page that uses no token does not drop one unnoticed.
If a service answers `-` to cookies that were not checked, they are set again with the value 2, and so two requests fail.

| considered, and not built | why not |
| --- | --- |
| Search when the service answers. | Node.js cannot wait there. |
| Check every request. | Sites with no service would pay a round trip. |
| Set a short-lived cookie after a rejection. | A service that leaves out a bad token looks like one that merged it. The next request would have to fail too, or drop tokens with no error. |

**Test and cost.** The case `middleware` has rows for a gateway. A request with such a cookie makes one more round trip within the region.
A gateway that does not copy the service's header still needs a call of its own to clear a bad cookie. So does one whose caller keeps no cookies, and sends a bad token beside a good one.
