# Commands on several keys

Redis users reach for `MGET` and `DEL a b` at once, and expect any keys to work together. Here keys lie in
different shards, and no log spans shards. The options were reasoned about; none was measured.

| option | promises | cost |
| --- | --- | --- |
| refuse keys of different slots, as Redis Cluster does | little, since the core has one key to a command even then | most callers get an error |
| one key after another, passing the token on | never an effect without an earlier cause | 100 strong keys take 100 round trips: 4 to 6 s, against a timeout of 2 |
| read again with the merged token until it stops growing | a causal snapshot | never ends on a busy key, as no old versions are kept |
| **all keys at once, each as its own request** | each key's level, and no more | one round trip, and no change to the core |

The server does the last (`server/several.go`). Three things followed from promises already made.

- A refusal means "not applied, and never will be". So a `DEL` that was refused for only some keys is
  `UNKNOWN`, which already tells a client to repeat it with its `ONCE` id. A new error class would have been
  more exact, and unknown to every retry loop. Ids are kept for each key, so the repeat needed nothing new.
- The first plan was for `MGET` to give nil for a cart, as Redis does. But the core's `WRONGTYPE` carries no
  past, so the token would not include that read, and a later `GET` could return the value that the cart
  replaced. It gives `WRONGTYPE`.
- 1,000 values of 1 MiB are a gigabyte. Each is charged to the connection as it arrives, and the reply stops at 16 MiB.
