# L18q: A write that was taken for a repeat took effect after a change of rights

**Found by** a tester who attacked the fix of L18p, on real processes.

**How it showed.** `ONCE id INCR k`, and then `ONCE id SET k old`, which was answered as a repeat. Someone set `k` to `later`. The user lost the right to read, and sent the `SET` again, which undid that.
With no change of rights, `DEL k` and then `DEL k other` did the same, if the user could not read `other`.

**Cause.** Under [L18p](L18p-id-that-depended-on-rights.md) that `SET` was a repeat for one who may read, and a new write for one who may not.

**Fix.** The core is told nothing of rights. An id's name in the ledger depends on the command alone (`once/name.go`): writes whose replies tell of the value have one set of names, and the rest another.
Only a user who may read can send the first kind, so no other can reach such a reply. The `SET` above takes effect when it is first sent, and never again.

| option | verdict |
| --- | --- |
| Record the second name also when a reader is answered from the first, and judge each key of a `DEL` by itself | Rights would still decide what a first attempt does, and it is a third special case |
| One name, and `NOPERM` for a reply that may not be seen | The first form of L18p's fix, on which the standing check's scenario `secure` failed |
| One name, and a made-up reply in place of one that may not be seen | It says `OK` to a `SET` that was never made, and has no honest answer for `XADD` or `SET … NX` |
| A name for each kind (built) | Every reply is one that a write really got |

**Tests.** `TestAWriteThatWasTakenForARepeatStaysOneAfterAChangeOfRights` now runs on real processes, with a real reload, since the simulator's requests no longer say anything of rights.
`TestAnIDIsTheSameWhateverItsUserMayRead` demands that the backend gets the same bytes under any rights, and `TestARepeatTellsNoValueToOneWhoMayNotRead` that the two kinds stay apart.
The mutants are `one-id`, `blind-repeat` and `second-name`.

**Cost.** **An id that is used on one key for both kinds of write now makes two writes, whoever sends them.** For a user who may read, the second used to do nothing and get the first's reply, such as a count for a `SET`.
The documents said so, and now say this. A write that is repeated as it was sent is not affected.
Each name has one more byte, in the stream and in the ledger, which `TestWhatAReceiptCosts` now allows. Requests have one less, in frames and logs, and the second look in the ledger is gone. So those formats all changed.
