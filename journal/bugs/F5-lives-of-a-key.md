# F5: A cancelled deadline returned, and expired data showed in the next life

**Found by** an independent check of recorded histories, and an independent test of the suspected losses.

**How it showed.** A write after a deadline cancelled it, until an `HDEL` of that field brought it back and the cart was lost. A field
that had expired on one side of a cut showed in the session that the other side began. A purge gave a new key the deadline of a deleted one.

**Cause.** "Outlived" was worked out from the cells that were live at the time. So it could turn false again, and it could not tell a write
that had not known of the deadline from one that had found the key gone.

**Fix** (version 4). Rules 2 and 5 in [evaluate/expiry.go](../../internal/core/evaluate/expiry.go).

- A merge that finds a write after the deadline, live or not, moves that to the phase *cancelled*. Being in the plain cell, it travels
  in copies, offers and backups. A span remembers the version at which it was shown, since replicas fold at different times.
- Each write binds its origin's cells to the deadline that it leaves. A write that starts a key again records when. Cells whose binding
  had run out by then are leftovers. Nobody is shown the key until an ordinary write has retracted them, so copies agree whatever the order.
- A purge clears a deadline that a weaker write had found ended.

**Options for the leftovers.** None but the last was built.

| option | what was wrong with it |
| --- | --- |
| Drop every cell from before the deadline | It takes a concurrent `SET`, or a cart that was deleted and made again, which had no deadline |
| The same, unless some extension is concurrent | A rate limiter goes through many lives in one cut, and only the last is remembered |
| Go by the marks that each origin made | A stream shows the write before its mark, so the data shows for a moment |
| Hide them in each read | Lengths, score indexes and trails would all need a second form |
| Bind each origin | Chosen |

**Cost.** A key with a deadline stores about 25 more bytes, and each write to its elements also streams them. A key with leftovers costs its first reader a commit.
Cells that version 3 wrote are not bound until their origin writes the key again.

**Tests.** `TestACancelledDeadlineStaysSoWhenTheWriteThatCancelledItIsRemoved`, `TestNothingThatHasExpiredShowsInAKeysNextLife`,
`TestAPurgeGivesNoDeadKeysDeadlineToTheWriteThatReplacedIt` and `TestDeletionAndExpiryKeepTheirRulesInAnyOrderOfDelivery`.

**A write that raced an extension.** An independent test of expiry found that it stayed bound to the old deadline, since only bindings to
the present one were moved. So a heal swept a field that a strong `PERSIST` had seen. A change of deadline now moves every binding of
this life (`TestAPersistSavesAFieldThatRacedAnEarlierExtension`).

An independent test of the core lost such a field with no later write at all. Rebinding under the extension's own stamp would let a `DEL`
release writes that it never saw. So a binding also says when its origin first moved a deadline, and that spares every binding which had
not run out by then (`TestAHealTakesNoFieldThatAConcurrentExtensionKept`). [F5s](F5s-rival-deadlines.md) has two gaps in that.

**Two leads from independent tests.** In one history a write cancelled a deadline and was then swept itself, and expired members came back.
A rule for that in the property test found only [F5y](F5y-persist-that-lost.md). And a cut can come between a field and the extension that spares it,
so that the field is swept, as in [F1](F1-extended-key-destroyed.md). Two seeds of 750,000 show that, since the test's logs never wait to hear each other.
