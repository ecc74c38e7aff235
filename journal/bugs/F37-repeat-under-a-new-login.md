# F37: after a change of login, a client said that a write had not taken effect

**Found by** an independent test of the clients, by reading.

**How it showed.** A write ends in `UNKNOWN`. Its service moves to a second user, which is how the manual changes a password, and repeats it with its id.
The node refuses that with `ERR`, [since another user has sent it](F6-one-id-for-two-commands.md). The clients promise that after any error but `UNKNOWN` a write did not take effect,
so the caller would send it again under a new id, and count it twice.

**Cause.** The clients took every `ERR` for the write's own result, which settles a doubt. This one speaks only for its attempt.

**Fix.** All three report that refusal as `UNKNOWN`, with the refusal as its cause. They do so for any id, since a new login needs a new client, which knows nothing of the old one's doubts.
They tell it by its words, which a test pins.

At first they did not remember that doubt, so a refusal of the next repeat lifted it. An independent test of the fix found that.

| option | why not |
| --- | --- |
| Have the node answer `UNKNOWN` | Its `ERR` is true of the attempt. Every client would repeat it in vain until its time ran out |
| Give the first user's result | P27 forbids it, and the write may be the second user's own |

**Cost.** Two users who send the same command under the same id by chance get `UNKNOWN`, where the second got `ERR`.

**Tests.** The shared case `doubt` in `test/clients`, and `TestTheRefusalOfAnotherUsersCommandKeepsItsWords`.
