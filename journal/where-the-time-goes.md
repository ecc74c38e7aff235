# Where the time goes

## The question

With all nodes on one machine, every node holds every shard, and they share processors, a disk and loopback. So these are open:

1. Do 36 machines of eight cores hold 3,500 requests a second for each core, with 30 shards on each, and data 20 times the caches?
2. What gives out first: a lane, the clients' loops, forwarding, the disk or the network?
3. What do three requests in four cost, which come to a node that lacks their shard?

Nine machines rehearse the method, and give the figures to compare with. They cannot answer the last question.
