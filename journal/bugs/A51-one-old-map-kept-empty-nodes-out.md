# A51: One machine with an old map kept the empty machines of two regions from joining

**Found by** a tester of the fix for [L1n](L1n-holders-removed.md), which caused it.

**How it showed.** One machine was down while two of us were replaced. eu and ap then lost every disk but that one. The empty nodes never joined, though us had stayed up.

**Cause.** An empty node refused a map that abandons machines of any witness's map, unless its own region or both others had it. They were empty too.

**Fix.** The rule of [A50](A50-region-refused-the-present-map.md) mends this where the machines were of another region. Where they were of its own, an empty node now takes a map that most of any region has, if only one machine speaks against it.

**Test.** `TestOneOldMapKeepsNoEmptyNodeFromARegionsMap`.

**Cost.** If most of a region returns with a map that was given up, it takes two machines of the present history, and not one, to keep an empty node from it.
