# Assertions in the core

The core had one check of the order of its state. [docs/safety.md](../docs/safety.md) now numbers the invariants, and eight are asserted.
An assertion inside a state machine fails on every replica, and again at each restart. So these were left out:

| candidate | why it can be false |
| --- | --- |
| vectors grow along a stream that is received | They grow only within an epoch, and are a peer's input |
| `Revealed` never goes back | A copy that rewinds one stream replays the others from its source's position |
| writes are revealed in the order of their stamps, across entries | A later frontier admits earlier concurrent writes |
| an epoch is later than the one before | A recovery may follow an epoch that only the strong log remembers, from other clocks |
| a collected deletion is within the command's horizon | The leader chose both from a state that is no longer the present one |

Closed time and the frontier are checked after each command, against what they were after the last, and not at each assignment.
That also covers code that is yet to be written. What a lease has closed is remembered only by the node that closed it,
so that check can stop one process once, and never a shard.
