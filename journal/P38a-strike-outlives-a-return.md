# P38a: A strike outlives a return behind a cut (open)

**Found by** the developer who took out [the attempt at P38](P38-strike-missed-a-starting-node.md), in the simulator. It was not run on real processes.

**How it shows.** Two of `ap`'s machines are cut off and stopped, and one is struck. Both start again behind the cut, and acknowledge a write. They lose power, and the other returns on an empty disk.
The third machine goes on without the struck one, which has the write, and answers the writer's token with the old value.

**Cause.** A node ends a strike only when it hears that machine itself.

| option | verdict |
| --- | --- |
| End it too when a machine of that region returns which was silent at the order | Built. It mends the script, and about 200 others still passed. But by reading it misses a pair that is cut off only after the strike, and it makes P38 wider. Left out, with no seeds run |
| End it whenever any such machine has been silent | Exact, but every restart would then end a strike |
| Let it lapse after two minutes, as `trust-disks` does | Only narrows the bug |
| Have it cover only the logs that wait when it is given, in the history that they then have | The likeliest fix. An operator could no longer strike ahead of a wait. Not built |

**Test.** `TestAStrikeGivesUpNoWriteOfAPairThatReturnedBehindACut` is expected to fail.
