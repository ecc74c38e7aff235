# Sweeping again after a region has lost writes

**Problem.** Once the simulator [destroyed writes](destroyed-writes.md) without first letting them leave their region, 2 seeds in 1,400 gave wrong answers.

1. A strong write's token names only its publication. That was destroyed, the region closed its stream over the gap, and a causal read with the token missed a write that the strong log still had.
2. A strong read had offered a weaker write, which waited at the barrier. The write was destroyed, the new epoch lifted the barrier, and the write came back after reads had been answered without it.

**The wrong assumption** was that a region's stream is the business of the three regional logs alone.

## Options for the first

Only the last was built.

| option | verdict |
| --- | --- |
| Acknowledge a strong write once its publication has left the region | A second round trip for every strong write |
| Publish again inside the gap, below the destroyed stamps | The key may have later writes by then, and a publication must be stamped above them |
| Each region sweeps before it answers the one that is reconciling | A region that is itself reconciling cannot publish, so a power cut everywhere would deadlock |
| Refuse the new epoch's batches until swept | A sweep may need those batches, for a key whose past names the gap |
| Stop serving until swept | Stops the two healthy regions for another's trouble |
| Let the streams run, and hold back only the tokens that span the gap | Nothing that a sweep needs is held, and clients that stay in a healthy region notice nothing |

The journal drops an entry when two regions have its outcome, so a sweep alone would miss what only the destroyed region and one other had.
Keeping entries for all three would grow the journal through every cut, and add millions of lookups to a catch-up. So a region's word now
carries what it shows, and the new sweep waits for that past. That left [a wrong answer](bugs/L9-two-regions-lost.md) when two regions are destroyed together.
To close it, either keep entries for all three, or sweep the whole agreed table when two regions' words both turn out to lie in their gaps.

## The second

An operation carries its region's epoch, and the fence that answers a question goes into the strong log too. An offer can also pass the barrier because the frontier has
passed its stopped shard. So merges now enter the journal as writes do: whatever reaches the agreed state is published before a token may span the gap.

**The price.** A region that has lost power now needs the strong log to recover, as well as both other regions. And one that reboots during a long cut answers tokens only when it has drained the backlog.
