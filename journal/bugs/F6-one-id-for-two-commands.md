# F6: A used `ONCE` id answered a different command

**Found by** an independent test of suspected wrong answers, on real processes. The manual had warned of it.

**How it showed.** An order's number was the id of its `RELEASE` and of its `CONFIRM`. The `CONFIRM` got the `RELEASE`'s 1, and a stock of 1 was sold twice.
And one user sent `SET pay:7 due` under another's id. The other's strong `SET pay:7 paid` then got `OK`, and did nothing.

**Cause.** The ledger kept only the reply, under a name made of the key, the id and whether the reply tells of the value ([L18q](L18q-one-id-for-two-commands.md)).

**Fix.** From version 4 a log's write names its user, and a receipt has the user and a 64-bit digest of the parsed command before the reply (`once/attempt.go`).
The level, token, timeout and rights are not in the digest. Streams, spans, copies and offers carry receipts without looking inside, so none of them changed.

| the id was used by | for the same command | for another |
| --- | --- | --- |
| the same user | the first reply | `ERR` |
| another user | `ERR` | a write of its own, filed under a name with its user |

The hard case is the same command from another user.

| option | verdict |
| --- | --- |
| Each user has ids of their own | Built first. But a password is changed by moving a service to a second user, and the restart leaves writes in doubt. Their repeats would take effect twice. |
| It is a repeat | Two services that count under the same ids lose increments in silence. |
| `ERR` for any use by another user | Simplest, but one user can then use up another's ids with any write. |
| `ERR` only for the same command (built) | Never a silent loss or double. A user who guesses both an id and its whole command can still have it refused, or learn that it was sent. |

**The upgrade.** A receipt from version 3 is still looked for, and answers as it did then, until it is forgotten. An attempt that was encoded at version 3 can reach a log after its own repeat
was filed at version 4. It names no user, so the log refuses it, and its node encodes it again.

**Cost.** Nine bytes and the user's name in each receipt, which `TestWhatAReceiptCosts` now allows, and the name in the log's entry. A write with an id hashes its command, and asks the ledger's filters for three names in place of one. The time was not measured.
A program that sends two commands to one key under one id now gets `ERR` for the second, also where it used to work, as for `RESERVE` and then `CONFIRM`.
An id belongs to a key, so a `DEL` of several keys still deletes those on which it is unused, and gets `UNKNOWN`.

**Tests.** `TestADifferentCommandUnderAUsedIDIsRefused`, `TestOneUserCannotSpendAnothersID`, `TestIDsFromBeforeVersion4HoldAfterIt`, `TestOnlyTheSameCommandFromTheSameUserGetsTheFirstReply`,
and `TestAnAttemptFromBeforeVersion4DoesNotFollowItsRepeat` with its strong twin. The mutants are `blind-repeat`, `second-name` and `overtaken-attempt`.
`TestScopeOfOnce`, `TestARepeatTellsNoValueToOneWhoMayNotRead` and `TestAWriteThatWasTakenForARepeatStaysOneAfterAChangeOfRights` demanded that a second command be answered. They now demand its refusal, and still that no value is told or write undone.
