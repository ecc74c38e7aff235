# L1c: A struck machine never rejoined a history with lower terms

**Found by** a developer who was making or attacking a related fix.

**How it showed.** Every disk but one was lost, and that machine was struck while it was cut off. After the heal it kept its old voter IDs, and gave old answers to eventual reads until it was restarted.

**Cause.** A member learns that it has been left out from a later log or from the register, both by terms. With the register lost too, the new history's terms were lower.

**Fix.** It also takes a new ID when a leader that does not list it has a founding that its own log has not heard of.

**Test.** `TestAStruckMachineRejoinsAHistoryWithLowerTerms`.

**Cost.** None that we know of.
