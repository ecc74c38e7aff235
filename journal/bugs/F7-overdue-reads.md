# F7: Reads showed keys long after their deadlines

**Found by** independent tests of expiry, of recorded histories and of the suspected losses.

**How it showed.** Strong reads were up to 28 s late when 300,000 keys came due together, and as late as the outage after a restart.
An isolated node showed a key for as long as it was isolated. `SCAN` never looked at the time.

**Cause.** A read waited 100 ms for a mark and then answered anyway. A replica that could not mark did not wait at all. A strong
read looked only at its region's copy.

**Fix.** One function says whether a key may be shown (`evaluate.Unsettled`), and every reader asks it (`replica/unsettled.go`).

- A weaker read waits for the mark until its time is up, or goes to a replica that can make one.
- A strong read puts the mark in its offer, so it needs no regional commit first, and covers a key that only the agreed state has.
- A step of `SCAN` sets such keys aside, and decides on them from the live table. Its stored rows may be from before an extension.
- Reads outside the core add the monotonic time to the core's last reading, so a pause hides nothing.
- A node that is [unsure of the time](F4-lifetimes-ended-early.md) refuses a key that is overdue by every wall clock that it hears, and does not mark it.
  An independent test showed what that cost a region that restarted in a cut: it refused each expired key for as long as it had been down.
  A process now measures the outage by its machine's uptime (`TestKeysExpireOnTimeInARegionThatRestartsInACut`). After a reboot
  such a region serves only on `trust-disks`, which brings the time.

To answer nil by the reader's own clock was rejected: the same token could then see the key again on a slower one.

**Cost.** Such a read gets `NOQUORUM` where it used to get the key, also at `EVENTUAL`. Other keys are served as before.

**Tests.** `TestAnIsolatedNodeShowsNoKeyThatIsOverdue` and `TestNoReadShowsAKeyThatExpiredWhileEveryNodeWasDown`.

**A fault in the first fix,** found by an independent test of it. A strong read marked either copy's deadline, even one that the other had
withdrawn, and so destroyed a live key. It now judges the two merged (`TestAStrongReadMarksNoDeadlineThatItsRegionHasWithdrawn`).
