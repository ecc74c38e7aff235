# F5q: A key that shows no lifetime loses a field

From version 5, [leases](../leases.md) end this. The rest of this page is about the rules before them.

**Found by** an independent test of the core. The fix of [F5r](F5r-refill-revived-expired-field.md) caused it.

**How it shows.** With `ap` cut off, `eu` adds boots to a cart and gives it 12 s. `ap` deletes the cart and fills it again. The cut then moves to `eu`.
`us` shows the boots with a `TTL` of -1, also after the 12 s. They go at the heal.

**Cause.** `eu` never heard of the refill, and so marked its deadline. Its readers found the boots gone, so they stay out of the new life.

**Mended in part.** `PERSIST` did nothing to such a key. It still answers 0, but now releases the [bindings](F5-lives-of-a-key.md) that it finds, as `EXPIRE` already moved them.

**Why the rest stays.** After the 12 s, both sides must serve (P10). `eu` must show the boots gone, and `us` cannot know whether it has.

| option | verdict |
| --- | --- |
| Keep the boots | That was F5r: an expired `role admin` in the next user's session, after only one cut |
| Let any write in `us` release them | The same, whenever a backlog brings the field a step before its mark |
| Have `us` take them at 12 s too | The key would lose them under a `TTL` of -1 all the same, and with no second cut |

The field goes late, and never early, by the deadline that its own writer set.

**Tests.** `TestAPersistSavesAFieldThoughItsKeyShowsNoLifetime`. `TestAKeyThatShowsNoLifetimeLosesNoField` is expected to fail.
