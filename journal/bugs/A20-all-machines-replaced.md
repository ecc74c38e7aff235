# A20: a region that had lost all its machines could not be replaced by as many

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** All three machines of a region were gone. Three new ones were started, and the old ones replaced and struck. The region never served, and `status` went on advising the same strikes.

**Cause.** A shard gives several places away at once only if the map calls their holders dead. That took most of the region's machines, and the dead were half of them.

**Fix.** A machine that is being drained, and that the planner has not heard for as long as it takes to be called dead, has no say.

**Test.** `TestARegionThatLostEveryMachineCanBeReplacedByAsMany`.

**Cost.** Fewer machines can call another dead, once an operator has drained some that are silent. That moves places, and gives up no copy.
