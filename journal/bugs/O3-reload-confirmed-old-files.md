# O3: `reload` confirmed files that had not arrived

**Found by** an independent test of the deployment, on real processes.

**How it showed.** An admin was removed, and `reload` said that all nine nodes had reloaded. The file reached them five seconds later, as a Kubernetes secret does, and all nine went on admitting that admin.

**Cause.** A node answered only that it had read its files, and not what they said.

**Fix.** `TIDEMARK RELOAD DIGESTS` answers with a digest of the users, the strong-only prefixes, the authorities, the revocations and the node's own certificate. `reload` fails unless they match the files beside `--config`.
Where the operator has no such file, it compares the nodes with each other. The digests are of what a file says, so comments and encodings make no difference.
They come in the reload's own reply, since a second question could be refused by the new users.

`reload` does not repeat by itself. A loop could load a file that is half copied, and the operator knows better how long a copy takes.

**Elsewhere.** A `revoked.toml` that was missing or old made revoked certificates good again. A running node now refuses a list that lacks a revocation which it has. One that starts cannot tell, but the next `reload` names it.

**Tests.** `TestReloadConfirmsOnlyFilesThatHaveArrived` and `TestReloadComparesWhatEachNodeLoaded`.

**Cost.** `reload` fails with an outdated `--config`. A node of the previous release gives no digests, and `reload` says so.
