# L5a: a restore took a firewall for a stopped node

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a test: a restore succeeded without waiting for a node whose address refused connections.
A firewall that cuts off a running node can do just that, and the node would then deny restored keys as in [L5](L5-restore-straggler.md).

**Cause.** A refusal was taken to mean that no process ran there.

**Fix.** Only `--stopped` excuses a node. A restore that is interrupted in this last wait says that every region has the whole backup, and what is left to do.

**Test.** `TestARestoreWaitsForANodeThatRefusesConnections`, with the mutant `restore-refused`. It has not been tried with a real firewall.

**Cost.** A restore also waits for a node whose process has ended, unless it was named.
