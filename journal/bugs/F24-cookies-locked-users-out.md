# F24: cookies locked a user out for up to a week

**Found by** an independent test of the clients, on real processes.

**How it showed.** Behind nginx with its defaults, three overlapping requests of 12 concurrent calls left 36 cookies. Every later request got 502, since the response that would remove them had over 4 KiB of headers.
And in Python a bad token was never cleared if the application did not catch the error.

**Causes.** Concurrent calls were merged only past 16 tokens, each token became a cookie, and one response removed all the old ones. A handler that made no call removed none.
Python's exception went round the middleware, to a server that wrote a 500 of its own.

**Fix.** In a request's session, the last of some concurrent calls has their tokens merged. A response removes at most eight cookies, bad ones first.
It picks the rest at random: if overlapping responses all removed the same eight, pages of nine requests would still fill the jar.
A request with over eight cookies has them merged before its handler runs. After an exception, Python's middleware sends the 500 if it has a token to carry.

**Second fix.** Over about 110 overlapping responses, each with a different token, still left more than nginx passes. Now a process groups the requests that brought the same cookies.
Past four tokens, a response sets the few that [cover](U3-tokens-without-bound.md) its group's, and removes the latest six that those replace. It removes only what it covers, so no order of arrival can lose a token.
A cookie stays only if its response arrives after all six that remove it. So 150 responses leave at most a quarter as many cookies when they arrive nearly in order, whether their tokens rise, fall or are random.

| option | verdict |
| --- | --- |
| A fixed set of names | A slow response would overwrite a newer token, and a user miss her own write |
| One name for each stretch of time | It is safe only if its token covers all of that stretch, and reads would then wait for its end |
| A shorter life for cookies | It would lose tokens in a long cut |
| Remove only what the response's own token covers | A page that lists the newest things first would remove nothing |

**The second fix gave visitors a stranger's token.** A test of that fix found it. Requests were grouped by cookies, user agent and forwarded address, which are alike for all first visits of one browser release.
The fifth such visitor got the cover of the others' tokens. We had thought that this would only make her wait, but in a cut the healthy regions refused her.
Now each cookie's value ends in 48 random bits, new with each response, and only a request that brings such a cookie joins a group. The token alone will not do, since the readers of one listing hold the same one.
A cookie with a lasting id would also work, but could be used to track the user. Removing a group's covered tokens without setting them would still show her a stranger's.

**What stays.** Processes know nothing of each other, and the proxy refuses the request before any middleware can merge its cookies. Each process can leave four.
So over about 110 overlapping responses can still lock a user out if about 28 or more processes answer them, if nearly all arrive in reverse, or if the browser had no token's cookie when it sent them all.

**A second attempt found no end to that.** The test's 150 first visits share nothing, so each process must answer as it would a lone visitor, and set its token. Two of those cookies either have different names, and both stay, or the same, and the slower
overwrites the other. So either the jar grows or a token is lost. Shorter cookies would fit nginx's 8 KiB only at 44 bytes, for the 180 that a browser keeps, and a token alone has 52. A short life beside one lasting cookie
would end a lockout in a minute, but lose a token in any longer cut.

**Tests.** The shared cases `cookies`, `overlaps`, `strangers` and `middleware` in `test/clients`.

**Cost.** One more round trip within the region, for a request that makes concurrent calls or brings over eight cookies. Sessions outside the middleware pay nothing.
A process remembers up to 16,384 groups for 30 s. The nonce makes each cookie eight bytes longer, so a little over 100 now fill nginx's buffer.
Middleware of the previous release reads the new cookies, but does not check a service's tokens ahead of the handler.
