# A rolling restart

**Problem.** The guide said to restart a node and wait for `Healthy`. Scripts go in name order, which is also the order of the
ring, so a wave of reboots passes right beside any machine that has failed. All of the below is reasoned.

**What to wait for.**

| option | |
| --- | --- |
| the whole cluster is healthy | at 180 machines something nearly always is not, so operators would learn to force it |
| the last machine is ready (`/readyz?level=strong`) | it misses a neighbour that died meanwhile |
| both logs of each of this machine's shards keep a sound majority without it (chosen) | only the trouble that matters stops it, and the reason names a log and a machine |

Every step is treated as a reboot, since the command that it runs is opaque. The condition must hold for two seconds, because a
report can be older than a failure. A machine can still fail just after the check; no tool can close that gap.

**Knowing that it restarted.** A reboot command returns while the old process still says that it is ready. So each report has
the time at which its process started, and the wait is for another.

**Resuming.** A state file can be lost or stale, and a lock in the cluster can outlive its holder. Restarting a machine
twice is harmless, so the tool keeps nothing and prints `--from NODE`. The price is that two runs cannot see each other.
