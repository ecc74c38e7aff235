# V15: A throttle that had closed never opened while commits took over 275 ms

**Found by** an independent review, on real processes.

**How it showed.** One machine was dead and another lagged by 300 ms. After a short burst, 70% of a light load was refused for as long as the lag lasted.

**Cause.** The time that a throttle took for that with no queue was capped at 250 ms. Beyond it every round cut the limit, and each refusal kept the throttle closed.

**Fix.** Each cut is a trial. If answers get no quicker for it, their time is taken for that with no queue, however long it is. [The decision](../overload.md#a-cut-is-a-trial) has the rest.

**What failed.** Only removing the cap let the queue of a real flood creep up without end, as each throttle took the others' queue for a delay.

**Cost.** Beside a delay, a flood is served at as little as 70% of capacity in the model, or 50% if the delay is a second, and about every ten seconds its queue swells and drains.

**Test.** `TestAFloodBesideADelayIsShedAndWhatFollowsIsServed`, `TestADelayThatBeginsInAFloodEndsItsRefusalsWithIt` and `TestTheQueueOfALongFloodDoesNotCreepUp`.
