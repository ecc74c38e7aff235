# S19: A script could pass its error off as a refusal

**Found by** an independent test of transactions and scripts.

**How it showed.** A script that had written answered `NOQUORUM`, since its error began with a no-break space.

**Cause.** The guard looked past ASCII's spaces, and the server then trimmed Unicode's.

**Fix.** The server trims only those that the guard knows. From version 6 the guard also looks past anything that cannot be seen, for the sake of lax libraries. A later test of the clients found that ioredis runs a script again if `NOSCRIPT` is anywhere in its error, so the server now breaks that word up.

**Tests.** `TestAScriptCannotHideARefusalBehindAnUnusualSpace`, `TestNoErrorOfAScriptThatHasRunSaysNOSCRIPT`, `TestWhatTheSixthVersionMends`.

**Cost.** None.
