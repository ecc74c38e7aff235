# L18q: A write that was taken for a repeat takes effect after a change of rights (open)

**Found by** a tester who attacked the fix of L18p, on real processes.

**How it shows.** `ONCE id INCR k`, and then `ONCE id SET k old`, which is answered as a repeat. Someone sets `k` to `later`. The user loses the right to read, and sends the `SET` again, which undoes that.
With no change of rights, `DEL k` and then `DEL k other` do the same, if the user may not read `other`.

**Cause.** [L18p](L18p-id-that-depended-on-rights.md)'s second name is recorded only when a write takes effect under it. And a command on several keys counts as blind for all if it is for one.

**Left to try.** To record the second name also when a reader is answered from the first, and refuse a blind repeat of that; and to judge each key by itself. It was found too late to be tried.

**Test.** `TestAWriteThatWasTakenForARepeatStaysOneAfterAChangeOfRights`, which is expected to fail.
