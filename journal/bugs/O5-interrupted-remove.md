# O5: An interrupted `remove` never removed the machine

**Found by** independent tests of the operator's tools, on real processes.

**How it showed.** After Ctrl-C, `remove` said that the cluster carried on. The machine was drained, and stayed a member for good.
Besides, a refused `remove ap-1 ap-2` drained `ap-1` and did not say so, and `replace us-2 us-2` removed the new machine.

**Cause.** The tool gave its orders one by one, and the last only after it had watched the drain. The map did not record that a removal was wanted.

**Fix.** From version 6, `remove` and `replace` mark the machine as `dismissed`, and the planner removes it once it holds nothing.
A removal ends a blocked log's wait for that machine ([L1t](L1t-drained-and-silent.md)). So the planner acts only while most members of every shard in that region say that their logs have leaders, by the present map.
`add` and `drain` each withdraw the mark. Before version 6 the tool says that it must be run again.

Every such command first tries all its orders on a copy of the map, and Ctrl-C no longer comes between two of them. `replace` with one name for both machines only adds.

**Tests.** `TestTheClusterRemovesADismissedMachine`, `TestADismissedMachineStaysWhileALogOfItsRegionHasStopped` (with the mutant `removal-while-blocked`) and `TestAnOperatorsOrdersAreTakenWholeOrNotAtAll`.

**Cost.** A new state in the map, and one more byte in the reports of a region's nodes while a removal is due there.
