# The regional machine in three parts

`regional.Machine` had 172 methods over one set of fields, so work on storage, catch-up and expiry would all have met in it.
It is now `data`, `streams` and `repair`, each with its own fields and share of the header.

| option | verdict |
| --- | --- |
| three packages | Repair sets positions, clocks and tables directly, so most fields would have had to be exported |
| three types that point back to the machine | Every part could still reach everything, and nothing would be gained |
| **three types that depend one way** | Chosen. `data` uses nothing, `streams` four methods of `data`, and `repair` both |

Two facts of repair are needed lower down: that a copy is merging, and that a stand-in answers. They are passed as arguments, since a
second copy of either could go stale. The parts are embedded, which spares about a hundred forwarding methods.
The stored header still mixes the parts' fields, in `header.go`, because no stored byte was to change.
The simulator's digest for 40 seeds was `06cb301a91b90d0b` before and after.
