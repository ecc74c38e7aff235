# P61r: `import` sends its source's password without TLS (open)

**Found by** reading every use of a password, for [P61](P61-password-without-tls.md).

**How it shows.** `import redis://HOST` with `TIDEMARK_SOURCE_PASSWORD` sends that password unencrypted. It is Redis's, and opens nothing in Tidemark.

**Why no fix is possible.** Redis takes a password only as it is, in `AUTH` or `HELLO`. So the tool can send it or refuse. The released manual gives `redis://` as its first example,
and offers a password with it. To refuse would break those who follow it, and leave them no way to move the data of a Redis that has a password and no TLS. Its other clients send the same bytes anyway.

**Test.** `TestAnImportSendsItsSourceNoPasswordInTheClear` is marked as a known bug.
