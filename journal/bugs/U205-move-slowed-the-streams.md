# U205: A move beside a deaf follower held up the streams into its region

**Found by** seed 13 of `TestSeedsWithPartialFaults`, once [U200](U200-one-time-for-many-scripts.md)'s longer header had changed its timing. No release has it.

**How it showed.** One member could send but not hear, and another was being drained. The region took in other regions' writes only every 3 s, so their tokens got `BEHIND`.

**Cause.** A leader takes in a stream only as fast as a majority applies it. It took that majority's size from the roster, which has both the leaver and the newcomer during a move.
So it waited for two followers, one of them deaf, where a commit needed one.

**Fix** (`consensus/apply.go`). It goes by the number of seats.

**Test.** `TestAMoveBesideADeafFollowerHoldsUpNoStream`, and the seed.

**Cost.** None.
