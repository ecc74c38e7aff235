# V41: one stopped shard gets `PARTIAL` requests refused (open)

**Found by** an independent test of [V10](V10-partial-read-went-backward.md)'s fix, which caused it. That fix asks every shard what it has shown, and does without one only if that has no leader.
A survivor that had led goes on being named so, and every survey then fails.

**What failed.** [A fix](V41-silence-for-a-stopped-shard.patch) took a shard for stopped if all but one of its holders had been silent for 1.5 s. A second independent test split a region of five into two and three machines.
On the small side, `PARTIAL` reads then went backward for 14 keys of 14. Silence does not show that a shard has stopped, so the fix was undone: a refusal is better than a wrong answer.

**What to try.** Believe the silence only at a node that hears most of its region.

**Test.** `TestASurveyFindsThatAShardHasStoppedThoughItsLeaderLives`.
