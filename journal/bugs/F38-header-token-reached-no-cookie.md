# F38: what was read under a token from the header reached no cookie

**Found by** an independent test of the clients, by reading.

**How it showed.** A page takes a token from an event, and sends it in the header of a request that reads the new message. The response set no cookie.
The browser's next page brings only cookies, so in another region it could miss the message that the user had just seen (P150).

**Cause.** A token was set only if the request had not brought it, in either way. A read that finds nothing newer gives back the token that it was sent.

**Fix.** Once a call has been answered, only the request's cookies count as known, in all three clients. With no call nothing was read, and no node has checked the token, so it is not set.
The response names it in the header too. To set only the cookie was built first, but a gateway makes no call of its own, and learns of the read only from its service's header.

**Cost.** A caller that sends the header now gets it back with each read, and a cookie unless the middleware is set to the header alone. A cookie keeps a response out of most shared caches.
Behind a gateway, a read that finds nothing new now costs what any other did: the user's next request begins with a round trip within the region.

**Test.** The shared case `middleware` in `test/clients`.
