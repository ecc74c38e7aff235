# Showing that the tests can fail

**Problem.** Thousands of passing seeds say little unless a broken store would fail them. The first
trial bore that out: of 31 ways to take out a safety mechanism, 7 got past every script and 40 seeds,
the barrier and the relay among them. Six now have scripts. The seventh, collecting tombstones before
even the region itself has settled, was dropped: the regional log checks that again when it applies.

**Options.** Only the last was built.

- *Flags or build tags in the core.* Easy, but they clutter the code and could ship.
- *Patch files.* Their context lines break with every nearby edit.
- *A general mutation tool.* It makes thousands of small mutants, at about half a second a seed each, and
  none of them means "the barrier".
- *One exact substitution for each mechanism, through `-overlay`.* A row breaks only when its own few
  words change, and CI compiles each one, so that is noticed.

**Each row names its test.** At first the command ran everything and reported what failed. That cost
about 30 s a mutant, and a catch by a random seed comes and goes: the same mutant failed seed 2, then
seed 9, then none of 50, over three commits. So each has a script, and the seeds are only reported.

**Wrong guess.** `TestThirdRegionRelays` passed with the relay taken out, and again with the detour
taken out: with one link cut, either does the other's job. The relay is needed only when the origin is
gone, and the detour only when the strong leader is across the cut link.

## A share in CI

**Problem.** CI only checked that each row applied, and tests had drifted away from their mechanisms unseen. When all were run, 19 of 599 survived.
`test/mutants/survivors.go` lists any that are not mended yet, and is [empty now](#the-last-six-survivors).
A row costs about 20 CPU-s, mostly to compile, so all 600 would take over three hours of CPU.

**Choice.** Each commit runs the 20 rows whose hash with the commit is least. A row is then drawn once in about 28 runs, and a failure cannot be rerun away.
Choosing by the files that changed would find more for each run, but a test goes blind when a *second* safeguard is added elsewhere, which that would miss.
Rows whose tests use sockets are left out, because such a test can fail on a busy machine with nothing taken out.

## The last six survivors

In four of them the system had changed under a script, which then no longer reached its hard case. Where it could be said, the script now checks that it does.

| row | why it survived | what kills it |
| --- | --- | --- |
| `follow-gap` | While two regions waited for an operator's word on their disks, the third published the entry | The third region heals later, and the script checks that the entry is still missing |
| `strong-orphan-window` | The hidden writes showed by themselves, about 4 s after the accounts, and the checkout came later. More and larger writes, the first guess, changed nothing | A script that checks out at once, and demands that no hidden write has shown |
| `proof-by-a-promise` | The two that had promised wait for their proposer in any case, so no client sees their proof | The script asks the member for its proof |
| `strays-counted-anew` | The fix of [K20](bugs/K20-one-claim-for-another.md) probably catches the script's rows first. It does not cover strays with no row ahead of the stream | A test of the comparison alone |
| `span-mark` | Not looked into | A test of the table's fast path, which already existed |
| `transaction-extension` | The code was dead. Transactions need version 5, where no strong write waits to hear of an extension | The argument and the row are deleted |
