# F25a: Go's middleware put back a header that an outer writer had removed

**Found by** an independent test of the clients, on real processes.

**How it showed.** Inside `http.TimeoutHandler` and a compressor, a compressed body went out with its plain `Content-Length`, and the caller got `unexpected EOF`.

**Cause.** For the sake of [trailers](K59-calls-after-the-body.md), the middleware copied back all the handler's headers after its first write. 288c6e3 did not have the fault.

**Fix.** It repeats only what the handler has changed since it gave its status. That includes a removal, so a trailer that was taken back no longer goes out.

**Test.** `TestMiddlewareUndoesNoChangeThatAnOuterWriterMakesToTheHeaders`.

**Cost.** One comparison of each response's headers.
