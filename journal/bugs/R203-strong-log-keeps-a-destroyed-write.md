# R203: The simulator takes a write that a strong log keeps for destroyed

**Open. Found by** seed 73156, which failed with "a destroyed write stays gone". The fault is in the simulator, and the store's answer is right.

**How it shows.** ap adds an entry to a stream with an eventual write, and then another with a strong one. eu is behind with ap's writes to that shard. Every disk but one in eu is then lost. The final read shows both entries.

**Cause.** The strong write took the first entry into the strong log, of which eu has a copy. `World.NoteDestruction` does not search the strong logs, because they take in a weaker write only once a second region has it.
Here that region was us, which was destroyed too.

**Why it is open.** The checker knows writes that survive and writes that do not. This one survives without the earlier writes of its stream, and the world would have to find it in the strong log's cells.
To excuse every write to a key that a strong request has touched would weaken the check.

**Test.** `TestAWriteThatOnlyAStrongLogKeepsDoesNotCountAsDestroyed` is expected to fail. It arranges the same loss step by step.
