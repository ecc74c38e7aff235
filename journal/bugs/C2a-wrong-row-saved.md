# C2a: a large field was saved with its neighbour's row

**Found by** a developer who was making or attacking a related fix.

**How it showed.** By reading. No release had it: it came of the first fixes for C2 and C7 together.

**Cause.** The checkpoint looked for a row of over 1 KiB only among a cart's sorted elements. A new field that came
before more than 1,024 others was still waiting apart from those, so the next field's value was saved under its name.

**Fix.** The checkpoint looks in both places.

**Test.** `TestALargeFieldThatComesOutOfOrderIsSavedAsItself`, which fails without the fix; the mutant `late-row`.

**Cost.** None.
