# F16: Import and export succeeded with keys missing or old

**Found by** an independent test of import and export against real Redis and Valkey servers.

**How it showed.** In five ways, each with exit 0.

**Cause.** Each took something on trust.

| what went wrong | because | now |
| --- | --- | --- |
| 100 of 100 live keys were dropped as expired | One node's wall clock decided | Clocks only choose the keys to ask about. An empty string is written with the deadline, and the cluster says whether it has gone. |
| A replica gave no keys, or old ones | Its link was not looked at | It must reach its primary's offset, and keep its link and history. A link counts as up for a minute of silence, so the primary is asked. |
| A third of a cluster was passed over | The library hid a primary with no address | The import connects to the owners of slots itself. By their own word, each slot must have just one. |
| A scan behind a balancer missed 1,700 of 12,000 | The run id was compared only at both ends | It is compared on every new connection |
| A second run skipped what had changed since the first | A checkpoint never went out of date | An import's has the source's count of writes, and an export's the vector of acknowledged writes. If that differs, the run starts again. |

**Fix.** As in the table. A limit on a checkpoint's age would still skip a change made a second later.
Connecting to each primary also mends two sources that could not be read: a cluster that lists a dead node with no slots, and one whose nodes have certificates only for their own addresses.

Three leads were mended beside these. `--replace` left old content if the source's key had expired. An entry with too many words left half a stream.
And `export | import -` hid a failed export, which now ends its output with a line that is no JSON.

**Tests.** `TestANodesFastClockDropsNoKey`, `TestAFailedExportSpoilsItsOutput` and `TestAServerMayHaveACertificateForEitherHost`. In `TestImportAndExport`: `FromAReplica`, `FromAClusterWithAGap`, `ThroughABalancer`, `AScanStartsAgainAfterAWrite`,
`AnExportGoesOnOnlyIfNothingWasWritten` and `AnExpiredKeyReplacesToo`.
`AScanGoesOnFromItsCursor` used to demand the bug: it changed the source to show that a key was passed over. It now changes the cluster's copy. The export's old test ran beside writes, and now runs alone.

**Cost.** A source that takes writes is read again from the start after an interruption, so a large export of a busy cluster has to run in one go. A replica whose primary cannot be reached is refused.
