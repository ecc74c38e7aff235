# O7: The manifest and the unit misled a node about its computer

**Found by** an independent test that gave real nodes what Kubernetes and systemd would give them.

**How it showed, and the fixes.**

| fault | cause | fix |
| --- | --- | --- |
| A pod that requested 4 GiB gave its caches 75. | A node can see only a limit, and the manifest set none. | A memory limit that equals the request, and `GOMAXPROCS` for the cores. |
| Computers in different regions were refused as clones. | A computer's name is unique only within one Kubernetes cluster. | The identity begins with the region. |
| Virtual machines with their own DMI UUIDs were refused as clones. | Only root may read the UUID. | `deploy/identity.conf` has systemd pass it as a credential. |
| By reading, a node that could not see `boot_id` took all boots for one, and would measure an outage by their uptimes. | It took the digest of nothing. | Such a boot is zero, which the core takes for unknown. Clones there still go unnoticed. |
| `postinst` failed if the group existed without the user. | `useradd --user-group` | Each is made if it is missing. |
| A file whose lines ended in a bare carriage return was refused. | TOML has no such ending. | `textfile` turns it into a line feed. |

**A change of identity is a move,** and two of those in a shard at once need an operator. So nothing changes an existing machine's identity by itself.
The package installs `identity.conf` only on a machine that has never been set up, and the changelog tells an existing Kubernetes cluster to keep its value.

| considered | why not |
| --- | --- |
| Put the credential in the unit. | The package replaces the unit on every machine before any restart. A power cut would then bring all of them back as other computers. |
| Have the data folder remember its earlier identity. | A machine whose disk is replaced would lose that, and count as moved. |

**With no credential the refusal is right.** Such nodes see the same `/etc/machine-id`, and nothing else that outlasts a reboot and a new disk. To mix in a node's name would stop the refusal, but a node that moved to another of those computers would then pass for unmoved.

**Tests.** `TestTheManifestTellsANodeItsShareAndItsComputer`, `TestTheUUIDMayComeFromSystemd`, `TestABootThatTheKernelHidesIsUnknown` and `TestABareCarriageReturnEndsALine`. Neither Kubernetes nor systemd was run.

**Cost.** A machine that was set up before keeps an identity without the UUID, until an operator adds the file.
