# V40: a flood beside a delay of a second is shed too deeply (open)

**Found by** the grid of loads and delays, after the change that keeps a starved node from taking a flood for a delay. Seven of its cells then used 52 to 65% of the capacity, against a floor of 70%.

**The test was loosened.** That change lowered the floor to 50% for such delays, which it should not have done. An independent reading found that, and saw no other fault behind it:
on real processes with a second of lag, nodes served about 700 writes a second, where version 5 served 50. The floor of 70% is back as a marked test, and the grid keeps the lower one to notice anything worse.

**Cause.** Not traced. Each change of the limit takes a second to show, so the limit swings widely.

**Test.** `TestAFloodBesideALongDelayKeepsTheQueueBusy`.
