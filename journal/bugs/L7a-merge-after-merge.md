# L7a: A merge that was given up could lead to one that keeps deleted data

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Found by reading, and shown on the state machine alone. No run of a cluster has met it.

**Cause.** A table that lacks tombstones which the source has collected, or that holds what was given up, may only be replaced, and never merged into. A copy that began in the middle of a merge
was allowed because it could start afresh. Only then was the merge given up, which claims strays, so that the new copy became a merge after all.

**Fix.** The merge is given up first, and the new copy is judged after that. If it is refused, the other regions copy the strays, and it can then start afresh.

**Test.** `TestAMergeThatIsGivenUpLeadsToNoMergeThatIsForbidden`.

**Cost.** In that case the region waits for the others' copies before its own.
