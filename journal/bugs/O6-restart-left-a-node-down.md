# O6: `rolling-restart` could leave a node stopped

**Found by** independent tests of the operator's tools. The first form was shown on real processes, and the others were found by reading.

**How it showed.** A node's new configuration had a port that another program held. The check passed, the node was stopped, and it could not start.
Ctrl-C killed a `--command` that had stopped a node and not yet started it. And `upgrade`, run again, said "active already" without looking at the nodes that it had failed to reach.

**Cause.** The check opened no port, the command ran under the tool's own context, and `upgrade` returned early.

**Fix.** The check listens on each address. The running node says which ports it holds, and for those only the host is tried. It says so in the environment, since an earlier release would refuse a new flag.
The command ignores Ctrl-C, and the tool stops once it has ended. `upgrade` always waits until the nodes that answer have the active version.

**Tests.** `TestTheCheckTriesTheAddresses`, `TestAnInterruptionDoesNotCutARestartShort` and `TestAnUpgradeThatIsRunAgainLooksAtTheNodes`.

**Cost.** None in service. A check that is run by hand, or by a node of the previous release, tries only the hosts.

**Ignoring Ctrl-C was not enough.** A second independent test ran a command whose program handles that signal itself. The terminal signalled it, and the node stayed down.
The command now has a process group of its own. The kernel stops such a group if `ssh` or `sudo` asks for a password, so the tool then lends it the terminal, with Ctrl-C turned off until the command ends.
Turning it off once failed, since a prompt puts back the settings that it read before it was stopped. The tool now looks every 10 ms, and a Ctrl-C within that time of a prompt's start or end can still get through.
That is only on Linux. On macOS the command still just begins with the signal ignored. A timeout now kills the whole group. `TestCtrlCReachesNoProgramOfARestartCommand` and `TestARestartCommandCanAskForAPassword` type at a pseudo-terminal.
