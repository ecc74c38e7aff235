# F52: At version 3, dates miss a step of the clocks

**Found by** an independent test of the operator's tools, as a lead, and then shown in the simulator.

**How it shows.** Nodes run this release, and `upgrade` has yet to be given. All wall clocks step an hour ahead, and a key that is set to expire at a date 2 s away stays. After a step back, it is gone at once.

**Cause.** Since [F4](F4-lifetimes-ended-early.md) the cluster's time follows no step, at any version. But only a log of version 4 moves a date by the difference.
By reading, 288c6e3 also ended such a key early. It did not keep one late, since its time leapt ahead with the clocks.

| option | verdict |
| --- | --- |
| Follow the wall clocks until version 4 is active | That is F4 again: every lifetime loses the step |
| Move the date in the node that takes the request | The log may reach version 4 first, and would move it again |
| Turn the date into a duration there | Right at either version, and left to try. But a write that is under way during `upgrade` is [filed at version 4](F6-one-id-for-two-commands.md) as that duration, and its repeat, with the date, would get `ERR`. The request would have to keep both |

None was built. The bug ended when the release [stopped running version 3](../versions.md#running-only-version-4-and-later).

**Test.** `TestDatesFollowAStepOfTheClocksAtTheOldestVersion`.
