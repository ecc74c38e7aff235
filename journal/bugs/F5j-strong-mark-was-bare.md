# F5j: A strong read's mark let an expired field return

**Found by** an independent test of the core.

**How it showed.** [F5r](F5r-refill-revived-expired-field.md)'s history, with 25,000 other keys due at the same moment, so that a strong read found the sessions
expired before any region had marked them. After the heal, 20 of 20 new sessions had the old `role admin`.

**Cause.** A strong request built its own mark, which had the deadline and did not tag the [bindings](F5-lives-of-a-key.md). Once that was published, no region made another.

**Fix** (version 4). It offers the mark that a region would make, of both copies of the key together.

**The same kind.** The test then did it with no load. A strong write just before the deadline was published after every region's mark, and
7 of 71 sessions kept its field. Any write can come after a mark, so a key that is gone and has an untagged binding now counts as unmarked:
the next request has it marked again. To tag in the merge was rejected, since a copy that gets the refill first never sees the deadline lapsed, and would differ.

**Cost.** The first reader of such a key waits for one more commit. A lone voter cannot mark, and no region's timer finds these keys. So it refuses them until
somebody reads them elsewhere: 15 of 100 in an independent test of the fix ([F1r](F1r-lag-holds-up-expired-keys.md)). To show them gone unmarked would bring the bug back.

**Tests.** `TestAFieldThatAStrongReadFoundExpiredStaysOutOfTheKeysNextLife`, `TestAStrongWriteThatArrivesAfterTheMarkStaysOutOfTheKeysNextLife`.
