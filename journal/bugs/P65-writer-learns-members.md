# A user who may only write could test a set for members

**Found by** an independent test of the clients and rights.

**How it showed.** `SADD` answered 0 for a member, and `SREM` undid a wrong guess. The user found all three members among 300 guesses.

**Cause.** A write's reply may tell whether a key or field existed. But a set's members are its value, which P65 keeps from such a user.

**Fix.** Such a user gets the number of members that the command named. To demand the right to read was rejected: it would stop
every program that only adds members, until it was given all that it should not have.

**Test.** `TestAUserWhoMayOnlyWriteCannotTestASetForAMember`.

**A gap in the first fix,** found by an independent test of it. `SREM` of a missing member wrote nothing, so its token did not move.
From version 4 it leaves one tombstone that removes nothing (`TestARemovalOfMembersWritesWhetherOrNotItFindsThem`).
