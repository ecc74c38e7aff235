# A13a: a node refused strong requests, and its status gave no reason

**Found by** a developer, with the simulator's seeds or storms.

**How it showed.** Seed 92000158 of ac657ee with `--lasting`. One region was cut off, a machine of the second was dead, and one of the third could not talk to its own region.

**Cause.** The strong log's leader heard all five members that were left, so the log worked. The third region's other two heard only four, since [frames within a region stay in it](A13-cut-within-a-region.md),
and refused as any minority does. But a member said whom it waited for only when it had no leader.

**Fix.** A member that hears only a minority names the silent ones, also if it has a leader. It still refuses, since it cannot tell that leader from one that has yet to step down, with which writes would end in doubt.

**Test.** `TestAMemberThatHearsOnlyAMinoritySaysSoThoughItHasALeader`.

**Cost.** Such a node counts the log as blocked in its metrics. `tidemark status` for the whole cluster does not, since the log has a leader.
