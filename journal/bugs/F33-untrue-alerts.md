# F33: Alerts fired that were not true

**Found by** an independent test of monitoring.

| how it showed | cause | fix |
| --- | --- | --- |
| One hung disk, or one isolated node, met three alerts that page about its whole region | They take the worst of the region's nodes, and that node knew no leader and no frontier | Such a node publishes none of those three gauges. Taking the best node's was rejected: nodes hold different shards. The last survivor of a region still speaks for it |
| In an idle cluster, a mended link stayed down for minutes | A node says that it hears a peer only within 280 ms of a direct frame, and resting nodes beat every 500 ms | The first direct frame after a silence wakes the node. Lengthening the 280 ms for a resting peer mended only four seeds of five |

**Tests.** `TestOnlyANodeThatIsHungOrIsolatedIsApart` and `TestAMendedLinkComesUpInAnIdleCluster`.

**A gap in the first fix.** An independent test broke all three links within a region. Every node was then apart, so nothing paged.
`TidemarkRegionSplit` now does, and `deploy/alerts_test.yml` has the case.
