# K73: Tests that had been eased

**Found by** an independent review of the commits that took lines out of tests. None hid a loss or a wrong answer.

| what had been lost | now |
| --- | --- |
| Strong requests were served after a strike, or once ids had run out. Then `NOQUORUM` was demanded. | The refusal is still demanded. The old demands are in `sim/absent_test.go`, as known issue K44. A48's test has its strong `GET` again. |
| Checkouts worked after a power cut or a restore with one machine left off. Then it was struck, or ran for 3 s. | Likewise. The scripts of given-up maps keep their staging, since the old one would stop them before what they test. One case keeps its demand. |
| Two of a shard's machines were cut off in turn, and still heard each other. Then each was isolated. | The standing check has that round again, and the simulator plays it with the leader in each place. That showed K85. |
| Strong clients were stopped before a purge's cut. | They run until the cut, which catches about five requests a seed. Those end before the disks are copied, so the checker still allows no recorded strong write to be lost. |
| One read after an uneven snapshot was retried without a bound of its own. | It has a second. |
| The feed's test made 40 writes on 100 keys. | It makes 100 on 300 again. |

With version 4, no seed with `--upgrades` went from 3 to 4. A third of them now do, in place of half of those that went from 2 to 3.

A simulated run reports only the first failure of each kind. So a known refusal would hide a wrong answer later in its script. `isOwed` gives refusals a kind of their own.

[K44](K44-silent-machines.md) and [K85](K85-cut-off-in-turn.md) have pages of their own.
