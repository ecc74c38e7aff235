# F20a: redis-py's cluster pipeline resent writes with the manual's settings

**Found by** an independent test of the clients, on real processes.

**How it showed.** A node was killed under pipelines of `INCR` from redis-py 7.4's cluster client, opened as [the manual said](F20-stock-libraries.md). 10,000 gave a count of 10,511.

**Cause.** After a pipeline, the library sends each command again whose result is in `ClusterPipeline.ERRORS_ALLOW_RETRY`, whatever `retry` says. Broken connections and timeouts are in that list.
The recipes were tested only with single commands.

**Fix.** The manual's code cuts the list down to the redirections, which mean that nothing was applied. The pipeline then raises the connection's error.

| option | verdict |
| --- | --- |
| An option or a subclass | The library has no option for it, and reads the list from its own class by name |
| Make `pipeline()` raise | It would stop programs that work |
| Empty the list | A pipeline would no longer follow `MOVED` away from an isolated node |

**Test.** `TestEachRecipeKeepsItsLevelAndSendsAWriteOnce` now also breaks each library's pipeline, before its first reply and after it. The other seven recipes resent nothing.

**Cost.** The list belongs to the class, so the process's other cluster clients stop resending too. It is no documented setting, and was tested only with 7.4.
