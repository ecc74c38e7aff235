# P61: `--insecure` sent a password without TLS

**Found by** an independent reading of the promises against their history. The promise had been reworded so that its exception for nodes covered the tools too.

**How it showed.** `status --insecure` logged in to a listener that had no TLS. In other programs a flag of that name only skips the check of a certificate.
An operator who took it so, and left out `--ca`, sent an admin's password unencrypted to a cluster that had TLS.

**Cause.** A cluster may have users and no certificates, and the flag was how the tools reached one.

**Fix.** The flag does nothing. It is still accepted, so that a script which gives it with TLS, or with no password, keeps working.
The released manual never named it, and said that the tools send no password without TLS. Only their help offered it.

| option | why not |
| --- | --- |
| Send it only to loopback, or only once the node has answered without TLS | The promise has no such exception. A tunnel's end is on loopback, and anyone on the path can answer |
| Prove the password without sending it, as SCRAM does | It needs a new command, which the nodes to be upgraded lack. Whoever is on the path could still take over the connection |

**Cost.** A cluster with users and no certificates must get those before these tools can log in, which stops it once. `rolling-restart` refuses before it has touched a node, so no upgrade is left half done.
Such a cluster's users protected little, since anyone who reaches its peer port can read and change all data.

**Test.** `TestNoFlagSendsAPasswordInTheClear`. It replaces a test which demanded that the flag send the password.

**The same mistake elsewhere.** Every tool gets its login from one function. The one other password is that of `import`'s source: [P61r](P61r-source-password-without-tls.md).
