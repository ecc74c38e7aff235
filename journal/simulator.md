# The simulator

**Problem.** Most of the protocol runs only after a rare order of failures, which real processes reach
slowly and never twice. All choices below were reasoned about; none was built both ways.

**Public methods only.** The simulator hosts `node.Node` as the real host does. Checks on internal state
would find a bug nearer its cause, but would share the core's assumptions and break with each change to it.

**Coroutines, not callbacks or goroutines.** A fault such as "stop the region's clients, wait until another
region has their writes, then take its disks" is a sequence, and unreadable as callbacks. Goroutines under
`testing/synctest` wake in no fixed order. `iter.Pull` gives straight-line code that runs only while the
event loop waits for it.

**One oracle.** Traffic and checks are those of `tidemark verify`, so a fix to either serves both. That traffic
keeps each key to one type, so an unrecorded client also mixes types, overflows counts and writes large
values; its keys need only converge and be collected.

**Most disk loss stays within the promise.** Those faults first prove from outside that a copy will survive, or give up
(`internal/harness/sim/diskloss.go`). Two others destroy disks freely, and the oracle [works out which writes lost every
copy](destroyed-writes.md). That is the one place where it relies on the core's internal state to excuse anything.

**Each seed uses a few kinds of fault and tiny limits.** With every fault at once the cluster is simply down.
With real limits, eviction, snapshots and repair would never happen in ten seconds. The command prints how
many seeds reached each of the core's counters, so a path that no seed reaches shows.

**One seed in eight is patient.** Waiting for the sweep and for collection takes more simulated time than
the rest of a run, so only those seeds check them.
