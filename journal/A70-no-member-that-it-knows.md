# A70: Machines that were away while all the others were replaced do not rejoin (open)

**Found by** a tester of the operator's tools, on real processes.

**How it shows.** `ap` was stopped, the six machines of `us` and `eu` were replaced under new names, and `ap` was started with its old files. It stayed apart, and `status` said that it could not hear six "running" machines, which had been removed.
Nothing was lost or wrong. One old machine that is left is enough to bring it back.

**Cause.** A node calls only the machines in its own map or file, and admits only those in its map. So no later map can reach it.

**What was mended.** `status` now says what has happened, and what ends it: the present configuration and a restart, which worked in three runs of three (`TestANodeThatWaitsForRemovedMachinesIsToldToRestart`).

**Why it is open.** The node would have to take a map, and the token keys in it, from a caller that it has never heard of. A machine that was added and removed while it was away has just as good a certificate,
and removal is how a stolen one is shut out. So that was not built. The operator's file is the one word that it can trust.

**Test.** `TestARegionThatMissedTheReplacementOfAllOtherMachinesRejoins`, which is expected to fail.
