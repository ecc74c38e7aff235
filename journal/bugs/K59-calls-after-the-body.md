# K59: what a handler did after the first byte of its body reached no cookie

**Found by** the design of the middleware, whose manual admitted it.

**How it showed.** A Go handler calls `http.Redirect` or renders a page, and then writes to the store. The user gets the response only after that write, but with no token for it.

**Cause.** The middleware fixed the headers at the first `Write`, although net/http sends nothing yet.

**Fix.** Go's middleware holds up to 64 KiB of the body, until the handler returns or flushes. A `ResponseWriter` has always been free to buffer.
In Node.js, WSGI and ASGI a piece of the body must be sent when it is given, and there is no flush, so holding it would stall server-sent events.

**What stayed at first.** Once the headers have left, a browser takes no cookie: not from a trailer, and from a script none that is `HttpOnly`.
Its next request is then the same, byte for byte, whether or not the handler went on to write.

| considered | why not |
| --- | --- |
| Refuse calls once the headers have left. | It breaks streams that carry their token in the body, as the manual has them do. |
| Set a cookie that names a key, and store later tokens there. | Only a strong read could tell that there are none. Every request after a stream would then fail in a cut, and causal ones must not. |
| Set a token for a time in the future. | The user's other requests would wait for that time, and a stream can outlast any. |

**Tests.** `TestAWriteBeforeTheBodyIsSentReachesACookie`.

**Cost.** In Go, a copy of each response's headers and of its first 64 KiB.

**What the fix brought.** An independent test found that a trailer kept its first value, and that a write past a declared length lost the whole body.
Trailers now take their last value, and no such write is held (`TestAHeldBodyKeepsItsLengthAndItsLastTrailer`).

**Event streams in ASGI.** An independent test of the clients found that their headers left at once, so a write before the first event reached no cookie.
They now wait for the first piece, for at most 1 s. With no limit, a page that waits for the stream to open before it causes an event would wait for ever, since ASGI has no flush.
A quiet stream opens 1 s later for that. A write after that second is still missed, and so is any on a server without asyncio, which has the timer. `clients/python/tests/test_asgi.py` tests both ends of the wait.

## The rest is refused

The first option in the table was taken later. It breaks a stream only until its handler changes one line, and that line is the handler's word that it carries the token.
Every other late call now fails, in all three clients, where it used to succeed and be missed.

- **A call that the headers overtake** needed more than the first patch, which looked only as a call began. Such a read would still show in the body, so it fails with `ERR`.
  Such a write has run, and `ERR` promises that nothing has, so it ends in `UNKNOWN` with its id.
- **The refusal does not settle a doubt.** A node's `ERR` to a repeat means that the write was answered. This one does not, so a repeat of a write in doubt still gets `UNKNOWN`.
- **To hold the headers until the calls under way have ended** was considered. Node.js cannot wait in `write`, and a blocking read would hold a response for a minute.

The case `late-calls` of `TestEveryClientConforms` runs against each form of each middleware.
