# F27: An import showed a password

**Found by** an independent test of import and export against real Redis and Valkey servers.

**How it showed.** `import redis://:/SECRET@host` said `invalid database number: "SECRET@host"`.

**Cause.** A library's error was passed on. A password with `?` or `#` could also be dialled and shown in part as the host or port, and an address with a mistyped scheme was shown as a missing file.

**Fix.** Every malformed address gets one fixed text, as does one with an `@` after its host. A missing file whose name has an `@` is not named. A server's echo of the arguments of an unknown `AUTH` is cut off.

**Tests.** `TestNoPartOfAPasswordIsTakenForSomethingElse`, with 20,000 seeded passwords, and `TestAMistypedAddressIsNotShown`.

**Cost.** None.
