# F5y: A `PERSIST` that lost brought expired fields into the next life

**Found by** a trial rule in the property test of expiry, at one seed of 750,000.

**How it showed.** `eu` persisted a key, and `us` gave it a deadline a moment later, which won. A field expired by that. After `ap` had filled
the key across a cut, the field was back.

**Cause.** A mark ended the bindings of a [rival deadline](F5s-rival-deadlines.md), but not that of a `PERSIST`, which went on sparing the others.

**Fix** (version 4). The mark tags it too, and it spares nothing once a later life has begun. To release it at once would have let a timely
extension lose what it spared.

**Cost.** None.

**Test.** `TestAPersistThatLostKeepsNothingForTheKeysNextLife`.
