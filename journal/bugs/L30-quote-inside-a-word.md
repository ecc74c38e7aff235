# L30: A quote inside a typed word was stored as part of it

**Found by** a review of [L25](L25-quoted-bytes.md)'s fix, and then shown against the parser.

**How it showed.** Redis reads the typed line `SET cart:"ann lee" 1` as a write to the key `cart:ann lee`. Here it had four words, and `cart:"ann"` was a key with quotes in it.

**Cause.** Only a quote at the start of a word was taken for one.

**Fix.** A quote opens anywhere in a word, and the word ends where it closes. `redis-cli` splits its own input by the same rules as Redis, and agrees on the test's lines.

**Test.** `TestParser`, in its three cases of a quote "inside a word". The mutant is `inner-quote`.

**Cost.** Typed lines such as `SET k it's` and `SET k {"a":1}` now get a protocol error, which closes the connection, as in Redis. Put such a word in quotes. Client libraries send no typed lines.
