# V16: A delay of 100 ms was taken for a flood

**Found by** an independent review, on real processes.

**How it showed.** When commits became 100 ms slower at 3,000 writes a second, up to 88% were refused for 5 to 7 s.

**Cause.** Any rise of 75 ms closed a throttle. It could learn otherwise only after 2 s at its least limit, and the limit then grew slowly.

**Fix.** A throttle that has just closed halves what is in progress for one round. If the latency stays the same, it opens at once.

**What failed.** At first any slow mean after the trial undid it, so one hiccup brought back 2 s of refusals. It now takes 400 ms of slow answers.

**Cost.** That one round still refuses about half of the requests, for about twice the delay. A real flood takes a round or two longer to be cut down.

**Test.** `TestADelayIsNotTakenForAFlood`.
