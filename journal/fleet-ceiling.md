# Raising the fleet's ceiling

## The questions for separate machines

Nodes that share one machine also share its disk and its page cache, and a slow one leaves its processors to the others. So these need machines of their own.

1. On nine machines of eight cores, with data 20 times the caches, what is the highest rate at which 0.01% fail, for version 5 and for the new code, on the same machines?
2. Where does a node's time go there, and how much of the spread between two runs is the machines'?
3. On 36, where a node holds a quarter of the shards and one machine in twelve is slow, does the gain remain? Does a heal end under load, and how fast is a restore?
