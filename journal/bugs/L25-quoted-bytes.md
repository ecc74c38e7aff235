# L25: A typed command in double quotes was stored with other bytes

**Found by** a tester of the clients, on real processes.

**How it showed.** A Latin-1 file of `SET "…" "…"` lines went through `redis-cli --pipe` with no error. Two keys that differed in one accented letter became one, and the second write replaced the first.

**Cause.** Quoted words were read by Go's rules, which turn each byte that is not UTF-8 into U+FFFD, and know escapes that Redis does not.

**Fix.** They are read by Redis's rules, byte by byte.

**Test.** `TestParser`, in its cases "quoted bytes that are not UTF-8" and "escapes that only Go has". The mutant is `quoted-bytes`.

**Cost.** In typed lines `\101`, `\u00e9`, `\f` and `\v` are no longer escapes, and `\'` is one within single quotes. All of that is as in Redis.
