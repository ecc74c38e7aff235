# A65: A removed machine that booted again fought the one that had its name

**Found by** a review, and then shown on real processes.

**How it showed.** `us-4` died and was removed, and a new machine at another address was added under its name. When the old one booted, about one in twelve causal writes in `us` ended `UNKNOWN`,
and some strong reads were refused, for as long as it ran. `status` said `Healthy`. The old machine refused its own clients, and no probe got a wrong answer.

**Cause.** The map no longer called the name removed, so peers took the old machine's calls. Each ended the new machine's connection, and each of that one's ended the old one's.

**Fix** (`transport/namesake.go`). Both greetings name the process. A caller is refused if another process of its name has answered at that name's address, and has sent a frame in the last two seconds on a connection that is still open.
So only a running node keeps a caller out, and the one that peers can reach always gets in. A refusal only loses frames, which the protocol allows anywhere.
With the same steps afterwards, no probe failed at any other node, and the old machine's log said to stop it.

A tester of that fix paused a third node through the removal and the addition. It kept its connection to the old machine, and so refused the new one. A node now calls again whenever a map changes a peer's address.

The old machine is still heard while the new one is silent, as before. Nobody sends to it, so it cannot serve.

**Test.** `TestANameBelongsToTheProcessThatAnswersAtItsAddress`, with the mutant `namesake`, and `TestFramesFollowANameToItsNewAddress`.

**Cost.** A field in each greeting, and a reading of the clock for each batch of frames. A node whose last process left its connections open is kept out until two seconds after that one's last frame.
