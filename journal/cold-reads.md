# Cold reads outside the lanes

## The problem

On [the fleet](where-the-time-goes.md) one lane was full while two cores were idle, and a causal read spent 26 of its 32 ms in queues.
Routed clients all come to the lane whose shards the node leads. A read of a cold key went through that lane twice: to start the fetch, and to be answered.

We counted why reads reach a lane, on one node with 3 lanes, 360 MiB of data and 16 MiB for keys, at 5,000 requests a second (`test/large serve`, 20 s).

| of about 89,000 causal and eventual reads | before | after |
| --- | ---: | ---: |
| the key was cold | 41,400 | 41,400, none of them in a lane |
| any other cause: the token, a wide key, a checkpoint that overtook the read | not counted | 123 |

So nearly half of all reads used a lane, and all but a few for one reason.

## The design

`storage/table/load.go` has the argument for why it is right. These were the choices.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When is the read judged? | After the disk has answered, by the same `TryRead` as a cached key. The rows only stand in for what the cache lacks. | To judge first and read afterwards needs a second argument for every check of a token, a lease or a deadline. |
| How does a reader know that a key has no unsaved change? | The arena says so, under the mutex that a search takes anyway. It also lists the large records, which live outside it. | Counters by hash beside the arena cannot be read at the same moment as it. |
| Who caches the key? | Its lane, later, in a batch. Nobody waits for that, and a lane that is far behind is given no more. | An arena with several writers would cost every write a lock. |
| How are large values kept from holding up small ones? | The store's index knows a block's size, so a load gives up on one of over 48 KiB before it reads. The lane's turns then apply. | The filter of heavy keys belongs to the lane. |
| What bounds it? | 512 reads at once. The rest go to the lanes, whose throttles refuse what the disk cannot serve. | Throttles of its own would be a second copy of that logic. |
