# S17: `top` printed a user's terminal codes

**Found by** an independent test of the guards.

**How it showed.** A script's error began with codes that erase a line, and `tidemark top` printed them. A stored value could show in the same way, there and in the console.

**Cause.** The first word of an error was kept as its class, and a script chooses that word.

**Fix.** The list of slow requests keeps only one of Tidemark's own classes, or else `ERR`, and no message. `top` does the same with what an earlier release sends it.

**Tests.** `TestAScriptsOwnErrorIsListedAsERR`.

**Cost.** None.
