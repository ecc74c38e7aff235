# U201: A series was charged for the steps that it did not run

**Found by** an independent test of the [series](../bare-strong-commands.md), on real processes. No release has it.

**How it showed.** One connection sent 8 scripts a second, of about 10 ms each. After a burst of ten, half of its calls got `OVERLOADED` for good. A pipeline of 100 shorter ones took 31 s, and 6.5 s one at a time.

**Cause.** A series was priced by all its steps, but the log ran only the first few. The rest were sent and priced again, so the charge grew as the square of the queue.

**Fix.** It has two parts.

- The ration gets back what a series paid for its scripts, beyond what they cost (`replica/transaction.go`). That alone would leave the user in debt for the round trip of every series, and does nothing for other costly writes.
- After a series that was cut short, the connection's next has one step more than ran (`server/series.go`). Each that is full and runs whole doubles that. That alone would charge double for scripts that run one at a time.

A refund in proportion to the number of steps was rejected, since cheap steps at the end would then pay for a costly first one.

Each figure is one run, on nine nodes that shared three cores. The first column is the tester's.

| load | before | after |
| --- | --- | --- |
| 8 calls a second after a burst: refusals among the last 80 | 37 to 59 | none |
| 100 scripts of 15,000 turns | 31 s | 3.7 s |
| 60 scripts of 50,000 turns | 43 s | 3.8 s |
| 80 `GETEX` of 1 MiB | 33 s | 3.2 s |

**Tests.** `TestASeriesPaysOnlyForTheScriptsThatItRuns` and `TestASeriesIsAboutAsLongAsTheLogWillRun`.

**Cost.** After costly writes, a connection takes up to seven more round trips to return to series of full length. Steps that are not scripts get no refund, so a connection's first long series of them can delay its next by 0.8 s.
