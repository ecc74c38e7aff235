# Using the field's words

The code had grown words of its own, and used some common ones for several unrelated things. A reader who knew Redis and
Raft still had to learn that a "cart" was a hash. The identifiers, file names and comments were therefore renamed once.
Earlier pages of this journal keep the old words, and this table translates them.

| earlier word | meaning | word in the code |
| --- | --- | --- |
| cart | the hash type | hash: `keytype.Hash`, `evaluate/hash.go` |
| thread | the stream type | Redis stream: `keytype.RedisStream`, `command.RedisStreamAdd`, `redis_stream.go` |
| bootstrap | starting a log again after it has lost its majority | recovery: `recovery.Recover`, `Machine.Recovered`, `consensus/recover.go` |
| founding | a recovery that the disks cannot prove complete | unclean recovery: `Decision.Unclean`, `Machine.RecoveredUncleanly` |
| founding | the term of such a recovery | `UncleanTerm`, `UncleanTerms` |
| founders | the machines that promised it | `Promisers` |
| release | what `tidemark release` does | `topology.ShardRelease`, `ReleaseShard` |
| release | what `RELEASE` does | `command.ReleaseReservation` |
| release | letting a machine erase a copy that has moved away | dismiss: `recovery.Disposal`, `Leftover.Dismissed` |
| release | sending the messages that a round has held back | `flush` |
| leftover | a write from a key's earlier life | remnant |
| sweep | retracting those | `RetractRemnants` |
| lapse | a pause after which a process must start again | `LongPause` |
| lapsed | a member that has not run Raft throughout | `Answer.Interrupted` |
| `agreed.History` | a stream's lineage, which the strong log only stores | `EncodedLineage` |
| `regional.History` | a stream's lineage up to its closed time | `ClosedLineage` |
| `evaluate.History` | what a copy knows of the regions' streams | `KnownStreams` |

Each of the old words keeps one meaning. A cluster is still *founded*, by `tidemark init`. A *release* is a version of the
program, a *leftover* is a copy of a shard that has moved away, a deadline or a reservation *lapses*, and a *sweep*
publishes strong outcomes. The load generator and the example shop have real carts and threads, which keep their names.

## The choices

- The stream type could not be called "stream", since package `stream` replicates a region's writes. "XStream" was shorter
  than "Redis stream", but is not a word that a comment can use.
- "Unclean recovery" follows the use of "unclean" for an election that may lose writes. "Forced recovery" suggests an
  operator, and most need none.

## How we knew that nothing else changed

A program on `go/types` renamed each identifier by the file that declares it, and the comments were read afterwards. Six
simulator seeds in each of six modes gave the same digests before and after.

No command, flag, metric, log message or stored name changed, so the metrics still count `foundings`. The digests could not
see one trap. A removed machine answers a census with a `recovery.Copy` in JSON, whose field names were Go's. Two renamed
fields now carry their old names in tags, and a test holds them there.
