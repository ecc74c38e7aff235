# S20: Valid scripts answered unlike Redis

**Found by** an independent test of transactions and scripts, and a comparison with other projects' bugs.

**How it showed.** Every seed from 2^31 on drew the same numbers. `{double = …}`, `{map = …}` and their kind came back empty. `{'b', [1] = 'a'}` gave `a`. A comment that began `--[=`, a form feed, `Infinity` in JSON, 5,000 values in `...` and `redis.set_repl` were errors, while `'\256'` was not. `EVALSHA` in `ATOMIC` always got `NOSCRIPT`.

**Cause.** Each was a gap of its own, in the library or in gopher-lua's scanner. `ATOMIC` was parsed without the node's scripts.

**Fix.** From version 6 each is as in Redis 7.0. `script/respell.go` prepares the source for the scanner. The server resolves the steps of `ATOMIC` first, in any version.

**Tests.** `TestWhatTheSixthVersionMends`, `TestTheSixthVersionChangesFewPinnedResults`, `TestANodeKnowsTheScriptsThatItHasBeenSent`.

**Cost.** The interpreter keeps both behaviours. A RESP3 client still gets the typed replies in their RESP2 form.
