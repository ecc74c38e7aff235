# T11: the tests that changed with version 6

Each was read by someone who had not written the change, unless its row says otherwise.

| test | what changed | the second reading |
| --- | --- | --- |
| `sim/any_request_test.go` | Its generator no longer spells a transaction within a transaction, which could hang it. | As strict. |
| `sim/leases_test.go` | The changeover goes from version 4 to 6, and not to 5. | The same assertions. |
| `sim/shape.go` | Two thirds of the upgrade seeds start at version 5. | The first form gave version 4 no overlapping faults. That is mended. |
| `sim/clones_test.go` | The token's test lost its mark, and a new marked one covers reads with no token. | Stricter. |
| `TestTheFencesOnAnUnprovenDiskCoverNoToken` | It now has a strike. | The same assertions, but it no longer covers that token being served with no operator. |
| The simulated operators, in `sim` and `test/promises` | They strike whenever a token shows a loss. | **Looser.** They would hide [R2a](R2a-token-refused-after-a-strike.md), which has a marked test of its own. |
| `sim/full_deletion_test.go` | Exhausted disks with no backlog now take deletions. | Weaker by design. It still demands a refusal when they are spent or have a backlog. |
| `sim/overload_test.go` | A wait for a place counts as a refusal. | Its two checks for none are stricter, but it no longer demands a real refusal. |
| `sim/erase_test.go` | Its helper carries marks over restarts. | As strict. |
| The throttles' grid | A floor fell from 70% to 50%. | **Looser.** The floor is back as the marked test of [V40](V40-flood-beside-a-delay.md). |
| The simulator's checker | At version 6, a `PERSIST` that answers 0 may bring a key back. Three seeds had failed. | The new rule needs it. **It excuses too much** in two ways: a `PERSIST` from before the upgrade counts, and so does one that had not found the key. |
| `test/expiry` | The excuses for a loss are gone. | Stricter on loss. It accepted three wrong answers, [X7](X7-upgrade-revived-increments.md) to X9, and was then tightened; nobody else has read that. Its random histories now play only version 6. |
| F24's marked test | It uses many processes. | Nothing replaces its variant with `Merge`. |
| `TestABackupAfterAReleaseHasTheCauseOfEachWrite` | Its cause sometimes left the region, and the marked bug then did not show: 4 runs of 10 on busy cores. It now waits for the cut to hold, and for the shard to stop, and showed it in 12 of 12. | None yet. Its assertion is unchanged. |
| The clients' `overlaps` case | Its user now brings a cookie. | **Weaker.** A first visit with 150 overlapping responses is no longer covered, and that is a part of F24. |
| `test/fixtures` | It runs both earlier releases beside this one. | Stricter. |
