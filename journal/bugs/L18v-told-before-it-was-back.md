# L18v: A repeat was told to read the key while its write was still on its way back

**Found by** a developer, by reading [L18u](L18u-told-that-it-was-back.md)'s fix, and then in the simulator. A tester found it too, on real processes, where a thread got an entry twice.

**How it showed.** A struck region returned with two lost increments of one key, far apart in its backlog, and was vetted. Once the first had arrived, the repeat of the second
got the `UNKNOWN` that says to read the key, and then write with no id. A strong read lacked that write, so a client that did as it was told would have counted twice.

**Cause.** The vetting's mark answered `NOQUORUM` only until some offer brought some lost write to the key. The wider rule for every mark ended with the vetting, when the backlog had yet to leave.

**Fix.** There is one kind of mark again. It sends the client to read the key only if no region is written off, and the request's own offer has all the lost writes to the key.
That is so once its region has every stream as far as the origin's *own* account, and hides no lost write. Until then the offer says that it is *partial*, and the answer is `NOQUORUM`.
That error now says only to retry, since it gives way to the `UNKNOWN` by itself.

**Test.** `TestARepeatIsNotToldToReadTheKeyWhileItsWriteIsOnItsWayBack`, with the mutant `write-off-away`. That mutant had been getting through, since no test repeated a write between the vetting and its arrival.

**Two suspicions that came to nothing** are kept as tests.

- The vetting does not read what the region has trimmed. But it trims only what another region has shown, and that one either accounts for it or must copy it back before it serves (`TestARepeatDoesNotOvertakeAWriteThatAStruckRegionHasTrimmed`).
- A lost value may bear a fast clock's stamp. But every frame carries its sender's clock, so a strong write that follows the vetting replaces it, and ends its contest (`TestALaterWriteEndsAContestOverAValueFromAFastClock`). One that comes before the vetting did not, which was [L33](L33-lost-write-from-a-fast-clock.md).

**Cost.** A strong write with an id has one more byte in the log. A marked key answers `NOQUORUM` in place of `UNKNOWN` until the backlog has arrived. The bug was never in a release.
