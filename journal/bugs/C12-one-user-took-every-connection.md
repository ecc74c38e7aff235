# C12: one login could take every connection

**Found by** the review of 0b1e928.

**How it showed.** A user with no rights held 8,192 idle connections. Admins got `OVERLOADED`, also after the user was removed.

**Cause.** There was one limit for everyone, and a connection noticed a new policy only at its next command.

**Fix.** A user may have seven connections for each that is still free, and one in 32 is kept for admins, so that several users cannot take them all either.
A connection counts against its user until it and its requests have ended, even after `RESET`. When the node is over half full, the next login hangs up on the users that have been removed.

**Tests.** `TestOneUserCannotLockOutTheOthers`, `TestSeveralUsersCannotLockOutAnAdmin`, `TestLoggingOutFreesNoSeat` and `TestARemovedUsersIdleConnectionsGiveWay`.

**Cost.** A single user who is no admin gets 6,944 connections to a node, not 8,192.
