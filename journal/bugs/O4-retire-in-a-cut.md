# O4: A key was retired while a region still signed with it

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `token-key rotate` and `retire` both succeeded while `ap` was cut off. After the heal, tokens that `ap` had issued after both commands got `BADTOKEN`.
And during the cut, an eventual read in `ap` got `BEHIND` for a token of the new key.

**Cause.** `retire` made sure that no node still signed with the old key, but passed over those that were silent. A node also checked every token, even for a read that does not wait for it.

**Fix.** `retire` changes nothing while a member gives no answer, unless its machine refuses the connection, and so runs no node. `--force` overrides that, for a key that is being misused.
An eventual read goes on without a token whose key the node lacks, and hands it back as the reply's second token.

A second independent test cut a region off with a firewall that rejects, which also refuses connections. So a refusal now counts only where most of the region answers
(`TestARefusedConnectionShowsAStoppedNodeOnlyInARegionThatAnswers`). A region of one node is exempt, or that node could never count as stopped, as an older test showed.

**`PARTIAL` goes on too,** while some region is silent. The node reads the token's times without checking them, acts on them as far as its region is known to have come, and hands the token back.
A forger gains nothing, since any reader can get a token for that much. `TestAPartialCallGoesOnWithATokenWhoseKeyTheNodeLacks` shows it.

**What is left.** One node behind such a firewall, or one that starts in a cut, signs with the old key until the heal.
A node that lacks the new key still answers `BEHIND` to a causal request or a write that has no `PARTIAL`. It does so too if a second token would have to be handed back, since a reply has room for one.

**Tests.** `TestNoKeyIsRetiredWhileANodeMayStillSignWithIt` and `TestAnEventualReadHandsBackATokenWhoseKeyTheNodeLacks`.

**Cost.** A machine that is powered off must be removed before `retire`, or passed over with `--force`. A region that is stopped must be started.
