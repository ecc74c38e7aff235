# Checking a record of mixed-level requests

**Problem.** Porcupine decides linearizability, but most of the promises are about weaker requests,
and a write in doubt may land at any time. The checks must raise no false alarm, and be cheap enough
to run on every simulated seed.

**Choices.**

- *The causal past comes from who carried whose token*, never from a token's contents, so a wrong
  token cannot excuse itself. A set of writes for each operation would take about 12 KB each at
  100,000 writes (reasoned, not built). Instead tokens form chains, a past is one position for each
  chain, and a write lists the tokens where it was first seen. Plain vector clocks over writes would
  be unsound: an eventual write passes on no past, and a write in doubt is not in its writer's token.
- *Replies name their writes.* Values are unique, and most counts rise by distinct powers of four, so
  a total shows which increments it has and whether one was applied twice. A value also names the key
  that its writer wrote before, and readers follow it; that sends reads straight at dependencies.
- *A weaker write is an event in Porcupine's history*, open until a strong operation shows it or has
  it in its token. It may lose to a write that it did not know of. Each open event can double the
  search, so a key that strong requests use is retired after eight.
- *The search is bounded in steps, not seconds*, so a verdict is the same on every machine. Giving up
  is "undecided", which is not a pass.
- *Each reply is closed by itself, at every level.* It must reflect all that the writes which it shows depend on. A deletion
  counts as shown when nothing else explains an absence. `HLEN`, and what `HSET`, `HDEL` and `DEL` say that they found, are
  bounded by the fields that must and may have a value.
- *Regions take turns on three keys*, each writing only once it has read another's last write. Other keys are mostly retired
  before a write can cross regions and be answered.
- *Copies are compared before the last strong read*, because that read repairs them.

**Wrong guess.** Ending a weaker write's interval when the strong operation returns looked like
enough. It is not: the write could still be placed just after that operation. A hand-made history
showed it, and the model now records which weaker writes have arrived.

Another was that a client finds out about a killed node within the grace. One that seldom uses a node
met the dead connection up to a minute later, and all 53 answers missed in the first full run were of
this kind. Clients now drop their connections to a node when it is killed, and only then.

**Evidence against false alarms.** A model store that is as weak as the promises allow (lazy regions,
clocks that disagree, writes in doubt that land late) passed 300 seeds of 10,000 operations, at about
a quarter of a second each, model included. Ten of them run in the tests.

**Limits.** A deletion passes on its causal past only where no other deletion could explain the same
absence. Counts raised by one, and lengths, name no writes and are only bounded. A weaker reset of a count may, to the linearizability
check, remove any increment; the causal check is stricter. Availability means that no region misses
an answer that it owes ([at first](bugs/T4-allowances.md) two were forgiven),
outside 3 s after each change. On real processes a strong write that was never swept up is repaired
by the last strong read rather than reported, and killing a process loses no unsynced write.
