# F16d: An export left out a hidden type in silence

**Found by** an independent test on real processes.

**How it showed.** One region ran `HSET` on a key while another ran `SADD`. The export had only the set, and exited 0. The cluster showed the hash again once the set was emptied.

**Cause.** A line has one type, and the exporter wrote the one that shows. Since [F13](F13-hidden-type-destroyed.md), what that hides is still data.

**Fix.** The line is written as before, and the key is named with each type that it lacks, as for open reservations. That includes a string behind a collection.

To write a line for each type was rejected. No command gives a key a second type, so an import could not load them, and other readers expect each key once.

**Test.** `TestAKeyWithAHiddenTypeIsWrittenAndNamed`.

**Cost.** An export of such a key exits with an error, though its file is otherwise whole.
