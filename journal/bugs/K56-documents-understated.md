# K56: The documents understated the bugs, and weakened the promises

**Found by** an independent reading of the documents against their history and the code.

**How it showed.** The README said that no bug had been shown to lose a write. Eleven promises had gained an "Except", and others had been cut short.
A measured miss had become "may". The changelog's formats ended at version 2, and its steps left out `tidemark upgrade`.

**Cause.** One list served both for what is owed and for what holds, so each bug narrowed it. Nothing compared the README or the changelog with the code.

**Fix.** A promise says what is owed. A bug stands under known issues, with its figure. A limit by design has a row of its own.

| what stays narrower than at 8e9f96d | why |
| --- | --- |
| A struck region's lone strong writes are given up (W16); a strong log in doubt waits for all ([K44](K44-silent-machines.md)); bare reads need two replicas | The old behaviour gave wrong answers. |
| Reads of two keys with no shared token can miss a cause (W20) | Only a token orders them. |
| A feed restarts after a reboot of most of a copy's machines | To that copy it is a power cut, and the reply says `restarted`. |
| A write that returns a large value can get `UNKNOWN` past the limit on replies | Otherwise one connection could hold a gigabyte. |
| redis-py 4.3 does not leave a dead first node | That is the library's own bug. |

**A second reading** found that this fix had itself weakened the list. P59, P61 and P110 had been reworded, and four limits were new. The three have their old words back.
W29 was already known issue K44. [W30](W30-time-that-no-clock-counts.md), [W31](W31-expired-key-returns.md), [W32](W32-trial-cluster-has-one-disk.md), [P61](P61-password-without-tls.md)
and [P110](P110-entries-given-again.md) are now known issues, each with a test.

**Tests.** `TestTheREADMEHasALineForEachKnownIssue` and `TestTheChangelogsLastColumnHasTheNewestFormats`.
