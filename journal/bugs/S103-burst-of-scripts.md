# S103: one pipeline of small scripts stalled all three regions

**Found by** an independent test at the limits, on real processes. Version 5 has it too.

**How it showed.** One connection pipelined 500 scripts of 300 bytes, each of which added 2,000 members to each of ten sets. Other clients' causal writes failed for 5 to 16 s, in every region.

**Cause.** A script is priced by its last run, and at 25 µs if it is new. Its ration learns the true cost only once it has been applied, a round trip later. By then up to 140 more were in the logs.

**Fix** (`agreed/script_debt.go`). A strong log keeps a debt for what its scripts write beyond their arguments and 8 KiB each, at 60 ns a byte. The time between entries repays it.
While it is over 20 ms, the log leaves every script that may write to be sent again, and that passes its ration at the price that is now known. All replicas count alike, so the debt is in the header, from version 6.

| option | verdict |
| --- | --- |
| Allow only a few unfinished runs of a new script | Reasoned. A cheap run first defeats it, since the arguments decide the cost. |
| Price each by the most that it could do | Reasoned. A node would run a few dozen scripts a second. |
| Hold back only the script that ran up the debt | Reasoned. A client that writes its arguments into its source defeats it. |

The tester's case ran on nine nodes that shared three cores. Each row is one run.

| | other clients' errors | their longest wait in us, eu and ap |
| --- | --- | --- |
| before | 25 | 2.4, 3.4 and 2.2 s |
| after | none | 2.2, 1.2 and 1.6 s |
| after, with a cheap run first | none | 1.6, 0.8 and 0.6 s |
| after, with scripts that each set 1 MB | none | 0.2 s in each |

**Left.** Each shard still runs one or two such scripts before it knows, and they may coincide. That is the wait in the second row.

**Tests.** `TestOnlyAScriptThatWritesMuchLeavesADebt` and `TestABurstOfScriptsThatWriteMuchDoesNotAllRunAtOnce`. All 40 of the second one's scripts ran at once without the fix.

**Cost.** After a script that writes thousands of elements, the shard's other writing scripts wait for up to 0.4 s and a round trip. Scripts that write under 8 KiB cause no wait.

**What the fix broke.** A script that was put off paid its price again, so one large script behind another could be refused with nobody else about. It now gets back what it paid (`TestLuaStopsAtItsLimitsAndKeepsItsWrites`).
