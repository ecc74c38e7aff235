# F2: `DEL` and `HDEL` removed writes that they never saw

**Found by** an independent check of recorded histories.

**How it showed.** In a cut, a `DEL` that answered 0 destroyed a strong `SET` from the other side. It also stripped the deadline of
a hash that it never saw, so an expired session came back for good.

**Cause.** The tombstone bore the deletion's own stamp, and so beat every earlier value and deadline. That was meant, and tests
demanded it, but P24 says otherwise.

**Fix** (version 4). A removal retracts the value that it saw, under that value's stamp.

- The removal's own stamp is kept beside that, and beats nothing (`cell/removal.go`). Repairs find lost writes by their stamps, and
  a purge finds a `DEL` by it. A plain retraction would have let a `DEL` be repeated under its id after a loss of disks.
- For the deadline that it saw there were three options. To clear it brings back fields that have expired elsewhere. To leave it
  running keeps a deleted key's row for its whole lifetime, and takes a concurrent new key. So there is a new phase, *withdrawn*,
  which beats a running deadline and loses to a lapse.

**Cost.** 9 bytes a tombstone. Of concurrent values the later still wins, so removing that one leaves none.

**Tests.** `TestADeletionSparesTheWritesThatItNeverSaw`, `TestADeletionBringsBackNothingThatHasExpired`, and
`TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery`, whose twin sees four of its rules fail at version 3.
A script of `TestReplies` and the simulator's reference model demanded the old rule, and now demand the new one as exactly.

**Two gaps in the first fix,** found by an independent test of it (`TestADeletionMakesNoUnseenWriteLastOrShowInTheNextLife`).

- An `EXPIRE` and then a `DEL` beat the deadline of a concurrent `SET`, whose value now survived, for good. So a `DEL` releases the
  [bindings](F5-lives-of-a-key.md) that it saw, and a withdrawn deadline still runs while any other is left. That first failed, since the
  `EXPIRE` had spoken for the other origin under its own later stamp. It now speaks only for the writes that it saw.
- A write that filled a deleted key began no new life, so a field that had expired elsewhere showed in it. It does now.

**A key made after a `DEL`.** An independent test of expiry found that an earlier, concurrent extension took it. The write that
fills the key now clears the deadline in the name of the `DEL`. Doing so after a `DEL` that saw no deadline failed the property test:
it brought back what had expired. `TestAKeyThatIsMadeAfterADeletionIgnoresAnEarlierExtension` covers it.

An independent test of the core then reported the other case: a key's *first* deadline takes a key that was deleted and made again
concurrently. That stays, since it is P24's rule: the `DEL` saw no deadline, and so takes none. Every reply is the same as if the `EXPIRE` had come
last, and an `HSET` with no `DEL` goes in the same way. To let the `DEL` win would make endless whatever it had not seen, unless that origin had heard of the deadline.
