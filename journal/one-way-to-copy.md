# Keeping the direct merge

## The problem

A region can take another's table in three ways: afresh into a second table, by a merge into a second table, and by a merge
straight into a table that is not serving. The third needs machinery of its own, since its rows stay if it is given up: it takes the
source's ids first, as doubtful (`regional/repair_foresight.go`). A review of the layout proposed to stage every copy, and expected
that to delete that file, of 157 lines, and doubtful ids with it.

## The count

A log holds commands, and each replica evaluates them. `BeginCopy` does not say which way to copy: the machine decides as it applies
it. So a log of 8e9f96d that holds a direct merge must go on being evaluated as one, and its checkpoints hold a merge in progress.
Stored data must open in every later release. These are lines with their comments, counted and not built.

| part | lines | if every new copy were staged |
| --- | ---: | --- |
| the leader's phase for ids, and the encoder of `ForeseeIDs` | 22 | goes |
| the source's listing of new ids, `scanIDsAfter` and its branch in `ForCopy` | 23 | goes |
| `foresight`, its encoding, and applying `ForeseeIDs` | 85 | stays, to replay old logs |
| `gaveStrays`, and the other branches on `merging` | about 35 | stays, likewise |
| the rest of `ForCopy`, which is in that file | 25 | stays; every copy reads through it |
| doubtful ids | about 15 | stay; see below |
| a branch on the log's version, and a leader that gives up an old direct merge | about 15 | is added |

So the change would take out about 30 lines of the 1,500 that copy tables. It would leave 120 that only fixtures exercise, where the
simulator's scripts and storms exercise them now. Code that replays a recovery is the worst kind to leave untested.

**A wrong guess.** Doubtful ids are not the direct merge's alone. A staged copy that is continued from a later checkpoint files an id
as doubtful when it cannot tell whether the key's rows have the write (`importReceipt`). Stored ledgers hold them too.

**It would cost something.** A shard that is not serving would pass its own table through the log as well as the source's, and need
room for both. That lengthens an outage. This is reasoned, not measured.

## The choice

The direct merge stays. Copies into a table that serves are to become merged spans, which would delete the staged merge and the
stand-in instead. Staging everything now would move more cases onto the path that is meant to go. Look at this again when spans exist.

What was hard to read was the leader's side, a chain of closures in `stream.onPage`. It is now `stream/copier.go`: one type, with six
named phases. That is about 100 lines more, mostly comments and names. The simulator's digest for 40 seeds did not change.
