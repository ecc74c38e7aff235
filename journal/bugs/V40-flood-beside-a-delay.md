# V40: a flood beside a delay of a second was shed too deeply

**Found by** the grid of loads and delays, after the change that keeps a starved node from taking a flood for a delay. Seven of its cells then used 52 to 65% of the capacity, against a floor of 70%.

**The test was loosened.** That change lowered the floor to 50% for such delays, which it should not have done. An independent reading found that, and saw no other fault behind it:
on real processes with a second of lag, nodes served about 700 writes a second, where version 5 served 50.

**Cause.** A trace of one throttle showed it. Every 20 latencies, `Reconsider` forgets a delay that trials have found, in case it was other throttles' queue. The limit then had to find that delay
from nothing. It was halved until two deep cuts in a row had gained nothing, which took it to a quarter of what the queue could serve, for six seconds. The throttle then opened, and the queue grew to 3 s.

**Fix** (`throttle/throttle.go`). A throttle remembers the delay that it doubts. If answers still take that long once the limit has been halved, the delay is real, since a queue would have halved too.
It then takes the delay back, no higher than before, and regains its limit without opening.

| two minutes of a double load, beside a delay of 1 s, in 16 runs | before | after |
| --- | --- | --- |
| the queue's work in its worst 10 s | 49% | 73% |
| the same, on average | 89% | 94% |
| its mean length | 0.86 s | 0.49 s |

Those figures are from the model in `grid_test.go`. It was not run on real processes.

**Tests.** `TestAFloodBesideALongDelayKeepsTheQueueBusy`. The grid has its floor of 70% again.

**Cost.** A base that is up to a fifth queue can now stay so for one more period.
