# L14a: an earlier release's `init` could still found too few copies

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading, and then in a test: a node founded whatever map it was sent. During [a change of format](../../CHANGELOG.md#formats) an operator has both programs at hand.

**Cause.** Only `init` [checked the copies](L14-too-few-copies.md), and the question that it asks had not changed.

**Fix.** The node checks too.

**Test.** `TestANodeChecksTheCopiesOfTheClusterThatItIsAskedToFound`, with the mutant `copies-at-node`.

**Cost.** The question has one more field, `trial`.
