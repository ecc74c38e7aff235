# C15d: a truncated memento killed its node, and a deleted one went unnoticed

**Found by** the review of 0b1e928.

**How it showed.** Truncating a node's file in `/dev/shm` killed it with `SIGBUS` at its next write. After the file was deleted, the next restart counted as a loss of power, with no warning.
A second process of the same name deleted the first one's file.

**Cause.** The core wrote straight into the mapping, and nothing looked at the file again.

**Fix.** The core works on a copy, and `memento.Save` carries each change over and survives a fault. Four times a second the node checks the file, and if it
is gone or changed, warns and writes it again. A second process of the same name refuses to start, and leaves the file alone.

**Tests.** `TestAHarmedMementoIsMadeAgain`, which dies of `SIGBUS` without the guard, and `TestASecondProcessOfTheSameNameLeavesTheMementoAlone`.

**Cost.** A lock and two copies of 64 bytes for each save. Not measured.
