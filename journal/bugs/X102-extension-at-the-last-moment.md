# X102: A key that is extended at the last moment seems to expire elsewhere

**Open. Found by** a second reading of the argument for [W31](W31-expired-key-returns.md).

**How it shows.** With no fault, `ap` sends `PERSIST` 10 ms before a count of 1000 expires. An `INCR` in `us` 8 ms after the deadline answers 1, and the count is 1001 a moment later. Nothing is lost.

**Cause.** A region marks a deadline without waiting to hear what the others wrote before it. W31's argument is for a cut, where it cannot hear. With working links it can, so that argument does not cover this.

**Tried.** [The patch](X102-wait-to-hear.patch) has every mark wait as it does after a restart, until the regions in reach have been heard up to the deadline. The count then answers 1001. But:

- A weaker write to a key that has just expired waits for the other regions, 128 to 154 ms in `TestAKeyThatIsAlwaysAboutToExpireHoldsUpNoWriteElsewhere`.
- Beside one slow region, an eventual `INCR` gets `NOQUORUM` (`TestASlowRegionHoldsUpNoWriteToAnExpiredKeyElsewhere`). That breaks P10, and is [F1r](F1r-lag-holds-up-expired-keys.md) again.
- Keys stayed past their time (`TestEveryTypeExpiresOnTimeAtEveryLevelAndGivesItsSpaceBack`), since the patch does not ask resting regions to speak. That part could be mended.

**Not built.** A wait of at most 50 ms would keep P90, but is shorter than the delay that it must cover. The extension could instead wait out a deadline that is that near, and answer 0. That needs no other region, but ends sessions that were renewed in time.

**Test.** `TestACountThatWasExtendedAtTheLastMomentDoesNotStartAgain`, which is expected to fail.
