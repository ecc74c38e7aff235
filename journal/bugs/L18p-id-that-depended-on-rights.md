# L18p: A repeat took effect again after its user's rights had changed

**Found by** two testers, of the clients and of the operator's tools, each on real processes.

**How it showed.** A user who could only write sent a strong `XADD` and a `SET` with ids. The operator gave it the right to read, and reloaded. The repeats added a second entry, and undid a later `SET`.
With no reload, `DEL a b` and then `DEL a` under one id deleted `a` twice, if the user could not read `b`.

**Cause.** A repeat gets the first reply, whatever its command. So that a user who may not read could not learn a count that way, the server gave such a user's ids another name. The name thus depended on the rights at each attempt.

**Fix.** An id has one name, whoever sends it. The ledger marks a reply that tells of a value, and a request says whether its user may read. Where both apply it cannot be a repeat, so it takes effect under a second name for the id.
Every write whose reply tells nothing looks there first, whoever sends it. The first form of the fix refused such a write with `NOPERM`, and the standing check's scenario `secure` failed on that.

**Tests.** `TestAnIDIsTheSameWhateverItsUserMayRead` and `TestARepeatTellsNoValueToOneWhoMayNotRead`, with the mutants `one-id`, `blind-repeat` and `second-name`.
They replace `TestOneWhoMayNotReadCannotRepeatAnothersID` and `TestNobodyCanSendAnothersPrivateID`, which demanded the second name.

**Cost.** A byte in each request with an id, in frames and logs, and a bit of each kept reply. A second look in the ledger for each write with an id whose reply tells nothing, which was not measured. Two users who may only write, and who pick the same id for the same key, now make one write, as two who may read always did.
So one who may write a key, and can guess another's id, can take that id first.

**What was left** was [L18q](L18q-one-id-for-two-commands.md), whose fix has replaced this one's second name, its byte and its bit.
