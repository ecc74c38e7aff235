# F45: An import missed a step of the cluster's clocks

**Found by** an independent test of the fix of [F17a](F17a-import-beside-slow-clocks.md), as a lead, and then shown on real processes.

**How it showed.** The lead was that lifetimes grow if most wall clocks fall behind during an import. The reverse is worse: keys with less than the step to live count as expired. Both exited with 0.

**Cause.** The tool read the cluster's clock once. But the cluster reads each date by what most wall clocks say as it is written.

**Fix.** After each group of keys with deadlines, and before the checkpoint passes it, the tool reads that clock again. If it has moved by over 2 s against the tool's monotonic clock, the import fails,
and the next run looks at every key again.

| option | verdict |
| --- | --- |
| Send lifetimes in place of dates | Not built. Each wait and repeat would lengthen one, and a later run could no longer tell its own keys by their deadlines |
| Follow the step, and go on | Not built. Nothing says which of the writes under way came before it |
| Read the clock only at the end | Not built. A kill would leave a checkpoint beyond the wrong keys |

**Cost.** A `TIME` to each of the region's nodes for about 1,000 keys, for which no write waits. An import also fails if its machine sleeps.
Clocks that step and return within one group are not noticed. The cluster then has those dates as any client's `EXAT` would have given them.

**Test.** `TestAnImportFailsIfTheClustersClocksStepAsItRuns`.
