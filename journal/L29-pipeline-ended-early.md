# L29: The end of a TLS record passed for the end of a pipeline

**Found by** a review of [L22](L22-behind-a-refused-setting.md)'s fix, and then shown against the server.

**How it showed.** A mistyped `CONSISTENCY` and a `DECR` came in one packet, each in a TLS record of its own. The first was refused, and the second ran as a causal write.
Without TLS the same happened if a command ended just where the parser's buffer did.

**Cause.** A pipeline was taken to end when the parser had nothing in hand. TLS hands over one record at a time, and the socket may hold more than one read takes.

**Fix.** It ends only if the next input also had to come from a socket that had been found empty. That ends no pipeline sooner than before.
One whose rest has yet to arrive still cannot be told from one that has ended, as [the documents say](../docs/commands.md#after-a-refusal).
Off Linux every read of the socket counts as one that found it empty, so there only the records that TLS has in hand are covered.

**Tests.** `TestTheEndOfATLSRecordIsNotTheEndOfAPipeline` and `TestTheEndOfAFullBufferIsNotTheEndOfAPipeline`, with the mutant `pipeline-lull`.

**Cost.** If a pipeline with a refused setting ends just as a read is full, as it does after a large value, and the next comes before the node looks again, that one's commands are refused too. They are not applied.
