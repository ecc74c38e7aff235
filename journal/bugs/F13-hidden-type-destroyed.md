# F13: An addition destroyed the type that its key hid

**Found by** an independent test of the suspected losses.

**How it showed.** A causal `SADD` raced a strong `HSET`. The set hid the hash, and the next `SADD` destroyed it.

**Cause.** Every write to a collection retracted the other types, so that emptying it would leave no key. No reply had shown those.

**Fix** (version 4). Only `SET`, `DEL` and a deadline, which are about the whole key, take a hidden type.

**Cost.** A key whose collection is emptied can turn out to hold another type. What is hidden counts towards the key's limits.

**Tests.** `TestConcurrentTypesHideEachOther`, two scripts of `TestReplies`, and the simulator's reference model. They demanded the old rule, and now demand the new one.
