# O6: `rolling-restart` could leave a node stopped

**Found by** independent tests of the operator's tools. The first form was shown on real processes, and the others were found by reading.

**How it showed.** A node's new configuration had a port that another program held. The check passed, the node was stopped, and it could not start.
Ctrl-C killed a `--command` that had stopped a node and not yet started it. And `upgrade`, run again, said "active already" without looking at the nodes that it had failed to reach.

**Cause.** The check opened no port, the command ran under the tool's own context, and `upgrade` returned early.

**Fix.** The check listens on each address. The running node says which ports it holds, and for those only the host is tried. It says so in the environment, since an earlier release would refuse a new flag.
The command ignores Ctrl-C, and the tool stops once it has ended. `upgrade` always waits until the nodes that answer have the active version.

**Tests.** `TestTheCheckTriesTheAddresses`, `TestAnInterruptionDoesNotCutARestartShort` and `TestAnUpgradeThatIsRunAgainLooksAtTheNodes`.

**Cost.** None in service. A check that is run by hand, or by a node of the previous release, tries only the hosts.

**Still open.** A second independent test ran a command whose program handles Ctrl-C itself, and so does not go on ignoring it. The terminal signalled it, and the node stayed down.
A process group of its own would keep the signal away. But the command could then not read the terminal, so `ssh` and `sudo` would hang at a prompt that works today.
`TestCtrlCReachesNoProgramOfARestartCommand` is expected to fail.
