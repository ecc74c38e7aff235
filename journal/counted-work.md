# Counting a transaction's work

## The problem

Each command forecast its work, and a list exempted those that were thought to be cheap. The forecast was wrong both ways. It missed `SADD` on an expired set
([S12](bugs/S12-refill-of-an-expired-key.md)) and `TTL` on a key in parts ([S13](bugs/S13-ttl-of-a-key-in-parts.md)), and one transaction then stopped nine nodes for up to 39 s.
It charged every pop for all of a key's tombstones, and so stopped scripts half way ([S11](bugs/S11-stopped-by-tombstones.md)).

Three needs pull against each other. The work must be bounded. The charge must be the same on every replica. And a script cannot be taken back, so it must not be stopped for rows that its user cannot see,
although `HGETALL` on ten fields really does pass 100,000 tombstones.

## The options

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Charge for every row, tombstones too. | A script that has written is still stopped for what nobody can see. |
| Have a script wait until tombstones could not put it over. | Its commands are not known beforehand, so 400 tombstones would hold up every script. A busy queue always has more. |
| Give unseen rows a second budget. | That only moves the point at which the script is stopped. |
| Undo a script, or rehearse it on a copy. | A merge changes half a dozen indexes. A copy costs a pass through the key for each script. |
| Charge only for shown rows, and pass the others only a few times. | This was chosen. |

## The design

- `table.Tally` counts where a record scans or looks up a row, so no command is exempt. It charges only rows that show, which do not depend on any cache.
- Once a transaction has wasted about half a pass on a key's other rows, the table builds a survey of that key: B-trees of its shown and its hidden elements. Later scans use those. A survey changes no answer and no charge, so it needs no version.
- A transaction of reads has no forecast. It stops when its count passes the limit, and is refused whole.
- Nobody is charged for the stamps that expiry needs. A transaction [keeps those in order](bugs/S13-ttl-of-a-key-in-parts.md), after one pass.
- A script is held to the count before each command.
- Plain writes must be refused before the first, so they keep a forecast. The count stands behind it, and stops the steps at twice the limit.

`TestNoCommandDoesMuchMoreThanItIsChargedFor` tries every command alone, in a transaction and in a script, on keys that are large, expired, refilled, in parts or full of tombstones, and warm or cold.
It compares the charge, the forecast and the ration's price with the rows that were really passed, and reads no clock. Its first run on keys in parts found that `EXPIRE … GT` had no price.

A log of version 5 must replay as before. So 2,400 random transactions and scripts from that generator were run at version 5 on this code and on 36e9715b. Their replies, efforts, clocks and digests were all equal.

## What is left

- A plain command outside a transaction is still priced by an estimate, which the generator holds to the count.
- 64 MiB is 300,000 small rows, which takes over 100 ms when they are cold. A script may pass the limit by one command.
- The deleted rows that the store itself passes over are not counted.
