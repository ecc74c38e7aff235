# Removed machines, token keys and forged time

**Problem.** A removed machine's certificate still let it send frames. It, and `operator.pem`, could ask any node for the
secret that signs tokens, which could never change. One token stamped 2^63-1 then stalled a node, one stamped 2^64-1
crashed it, and one fifty years ahead left the cluster stamping writes in 2076. A backup with such a cut passed
`restore --check`. Each was reproduced on real processes (`test/cluster`). The options are reasoned unless they have a figure.

## Shutting a machine out

The transport refuses whoever the map calls removed, and sends it nothing. It is told only the number of that map.
Giving it the map itself would let it erase its data, but the map now has the keys, and a copy without them could spread
from there to a member that is behind. So it keeps what it has, and turns clients away.

A member with an old map still trusts it, and that cannot be helped: the member has not heard. Revocation is the remedy,
since a file can be put on a machine that is down.

| a revocation names | what goes wrong |
| --- | --- |
| a serial number, in a standard list | `--renew` overwrites certificates, so the stolen one's number is no longer known |
| a certificate's hash | the same, and an ECDSA signature can be altered into another that is valid |
| a holder and a time | two certificates made in one second, or a wrong clock |
| **a holder and a count, which each certificate carries** | stock clients do not read it |

## Keys

| the keys are kept | what goes wrong |
| --- | --- |
| in a file that the operator copies | the operator knows them, and a restored machine may get an old file |
| derived from one root secret | a removed machine has the root |
| beside the identity, and passed between peers | needs its own agreement, storage and spreading, and two rotations could conflict |
| **in the shard map** | every way of showing a map must leave them out, so its JSON never has them |

The map is already agreed, durable and spread. It also orders things: a node that has a key has every earlier removal.

A rotation is two maps. The first has the key accepted, and the second, made once every node that answers has the
first, has it sign. Waiting for the nodes that do not answer would let a dead machine block the answer to a theft. So a
starting node asks its peers for their map before it opens a port. With that taken out, a restarted node refused the new
key and accepted the retired one in its first answers (`TestANodeThatMissedARotationHasTheNewKeyBeforeItServes`).
The local cluster's nodes at first did not ask, since their supervisor gives them an identity. Seven rotations under
`tidemark verify` showed that to be wrong: two of 148,390 requests met an emptied node that had only the founding key.

A node that is still behind must not say `BADTOKEN`, or clients would drop good tokens. With a one-byte key number it
could not tell a newer key from a damaged token or another cluster's. So three of the MAC's thirteen bytes became a label:
a hash of the cluster's id and the key's number. A node works out the next 64 labels without their keys, and mistakes
one damaged label in 260,000 for them. The token is no longer than before, and 80 bits of HMAC remain.
Signing took 227 to 270 ns against 232 to 238 before, and checking 254 to 276 against 247 to 265
(`go test ./internal/security/token -bench .`, three runs each on a busy machine).

A read that sees nothing new hands back the client's own token, to save signing. It must not do so across a rotation, or
a client that only reads would hold the old key until it was retired.

## Time

A fixed ceiling stops arithmetic from wrapping, but one alone is a cliff: a token just under it takes the clocks there,
and the cluster then refuses its own frames. So there are three, decades apart (`hlc/limits.go`).

A ceiling does nothing about fifty years. For that a token is compared with what the node knows:

| a token may be ahead | what goes wrong |
| --- | --- |
| of the wall clock, by a margin | clocks that were fast and are then set right make every honest token absurd, for ever |
| of the logical clock, by a wide margin | each forged token moves that clock, so 18,000 of a day each make fifty years |
| of the logical clock, not at all | in a cut, eventual writes refuse every token from the other side |
| **of real time by a day, or of the logical clock by 100 ms** | a holder of the key can move timestamps a day ahead at once, and 100 ms more with each request |

A token past that waits, and then gets `BEHIND`. Every honest timestamp reaches every connected node in frames, so clocks
can delay a request and never decide an answer. Frames get only the ceiling: a region whose clocks were years wrong in a cut
has real writes with those stamps, and refusing them would lose data. A backup likewise has `--allow-future`.

**Not covered.** Commands in Raft entries are not decoded before they are appended. A member that is taken over can still
put a bad one in a log.
