# P61: `--insecure` sends a password without TLS

**Found by** an independent reading of the promises against their history. The promise had been reworded so that its exception for nodes covered the tools too.

**How it shows.** `status --insecure` logs in to a listener that has no TLS. Without the flag it sends nothing.

**Cause.** A cluster may have users and no certificates, and the flag is how the tools reach one.

| option | why not |
| --- | --- |
| Have the flag do nothing | Tried, and undone. Such a cluster then needed certificates before `upgrade` could log in, and to add those stops it (P85). The released program has the flag |
| Send it only to loopback, or only once the node has answered without TLS | The promise has no such exception. A tunnel's end is on loopback, and anyone on the path can answer |
| Prove the password without sending it, as SCRAM does | It needs a new command, which the nodes to be upgraded lack. Whoever is on the path could still take over the connection |

`import redis://HOST` likewise sends its source's password. Redis takes one only as it is, so the tool can send it or refuse,
and the released manual gives that form as its first example.

## What was decided

`import` did that unasked, which was the real fault. It now needs `--insecure` too, unless the source is on TLS or a Unix socket.

The flag itself stays. It is an operator's order, it loses no data and gives no wrong answer, and a cluster with users and no certificates cannot be reached without it.
So P61 now states it as the exception, and the marked test that demanded that the flag do nothing is gone.

**Tests.** `TestAnImportSendsItsSourceNoPasswordInTheClearUnlessTold` and `TestAPasswordIsNotSentInTheClearUnlessTold`.
