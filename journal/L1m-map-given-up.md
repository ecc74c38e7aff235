# L1m: A shard map that had been given up made the cluster erase its data (partly open)

**How it showed.** Storm 5011 with `moves,old,two` was stuck only because the simulator expected a map whose every copy had been destroyed; it now goes back with the disks. That raised the question of such a map coming back.
In a script every replica of a shard was moved, the whole cluster was restored from before that, and took a strong write. One machine then returned on its later disk. All nine holders erased the shard, and the write was gone.

**Cause.** The map with the higher version wins, and a node erases what that takes from it. The history that was given up had made more maps.

**Fix.** When the first shard's strong log has been bootstrapped with a doubt, its leader has the present map agreed again, with its clock for a version. It first takes any later map that it hears of.
A map is now agreed only in place of the one that it was made from, since versions no longer collide. One that is only renumbered starts no move.

| option | verdict |
| --- | --- |
| A running voter refuses a map that drops it | It would take the map at its next restart, and the newcomers would found a rival group meanwhile |
| Add a constant to the version | Loses to a history that had a recovery of its own |
| Number by the clock (built) | Loses to such a history only if its clocks were fast |

**Tests.** `TestAMapThatWasGivenUpErasesNothing` and `TestAMapIsAgreedOnlyInPlaceOfTheOneThatItWasMadeFrom`.

**Cost.** A new map after each power cut of most of that log's members, whose version has sixteen digits. A byte in the map, and a number in the command that offers it.

**What is left.** Fast clocks, as above, which the first test shows as expected to fail. A disk that returns before the renumbering, while other shards already serve. And a log whose disks were all empty, which is taken for a new one.
Mending these needs each log to name its own members against the map, and a way for the operator to withdraw a map that every other node has stored.

Three leads, none built. Each map could list the doubted bootstraps that it comes after, so that a node refuses one of an unrelated history with no clock. A dropped copy could be kept until a leader of its log releases it,
with a founding waiting for any such copy that is later than its own best log; that alone covers a disk that returns early. Simply refusing the map until then would deadlock a region that loses power while a leaver is away.
