# The frontier's rounds in a large region

**Problem.** The frontier moves once a round, a third of a millisecond for each node of a region, so that the work of the nodes that
gather it does not grow. Closing a stream, reporting a shard and announcing the frontier each waited for the next round on its own node's clock.
A strong write waited for about three, and its p50 was 85, 108 and 139 ms on 9, 27 and 180 machines.

**Options.** Only the third was built.

1. Shorter rounds. The gathering nodes already handled twice the packets of any other.
2. A tree of gathering nodes. It keeps rounds short at any size, but adds a hop each way and more nodes whose failure must be noticed.
3. Start every round at the same moment of the hybrid clock. All of a region's streams then close together, and a node can pass on
   news as soon as it completes a round. It sends no more often, and only the first step waits. Chosen.

Past fifteen nodes, each gathering node also tells only a third of the region, so long as it hears the other two.

[The scale runs](scale-runs.md) have the result. The first wait, half a round on average, still grows with the region.
