# Transactions on several keys of one slot

## The problem

The strong log can run steps on several keys together. But any strong read, echo or sweep publishes one key's present state,
and weaker readers would then see half of the transaction. In a prototype, 3,119 of 10,023 causal `MGET`s showed half a transfer.

`internal/core/ties` has the rules that prevent it. They are switched off at the server, by `TIDEMARK_SEVERAL_KEYS`, until they have been tested independently.
