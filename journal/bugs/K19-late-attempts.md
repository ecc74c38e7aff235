# K19: what was left of attempts that outlast their ids

**Found by** reasoning, in [L4](L4-late-attempt.md) and the pages that follow it. Three of the five ways were then shown, and are mended.

**Witnesses that keep restarting.** A member was suspended with its clock, and all its peers restarted every nine seconds. A `DECR` counted twice.
Each restart forgot the time since the reckonings were saved, which was every ten seconds, while the id went on ageing. Ids age only by entries, so the
reckonings now go with a log's write once a second. To hide the suspension, peers would have to lose nine tenths of twenty minutes, and so
restart about once a second while still committing. It costs one small row a second, and no write of its own.
`TestAMemberThatWasSuspendedWhileAllItsPeersKeptRestartingDoesNotRepeatAWrite`.

**A command in many slow pieces.** A large repeat overwrote a later write, though no piece had waited long. The last piece's entry let all of that
time pass before its command ran. It now lets time pass only up to the first piece, and the next entry counts the rest. A bound on the whole
time would have kept the largest commands out of a slow log. `TestARepeatWhosePiecesEachTookLongIsNotApplied`.

**A socket that nobody reads.** A request had no age until it was read. That was thought to need ten stalls of the whole process in a row. But the clients' loops have threads of their own,
so one stall of such a loop will do, and the process does not lapse. A test of the reactor showed it: input that had waited out a stall had an age of zero. So had input that waited to be accepted or first served.

A reactor now notes when it last polled, and polls at least every 5 s. Input that wakes a connection is as old as the poll before, less those 5 s. On Linux a new connection takes its age from the kernel.
That also covers a listener that fails, so the mutant `late-in-queue` takes the place of `late-accept`, whose mechanism now matters only on other systems.
That costs one reading of the clock when a reactor wakes, one system call for each connection, and an idle round every 5 s. After a stall of over a minute, new writes with ids on that loop get `OVERLOADED` once too.
`TestInputThatWaitsForAStalledReactorCountsAsOld`, `TestInputThatWaitsToBeAcceptedOrServedCountsAsOld`, and `TestAWaitForTheSenderIsNoStall` for the other side.

**A snapshot of memory that is resumed within two minutes** cannot do it. Ids last twenty, so an attempt in it is still recognized.

## A client that is paused as it sends

This stayed open for a while, on the argument that neither side can mend it alone.

- A client's last look at the clock and its last system call are two steps, and it can be stopped between them.
- A node sees a connection that is silent for an hour, and then a write with an id that it does not know. A client that was only idle sends the same bytes at the same times, and must be served.

So the protocol and all three clients would have to change. Neither of these was built.

| addition | cost |
| --- | --- |
| Each write carries a time that a node gave out | A new option on every write, and a round trip after each idle spell |
| A client asks the node to close its connection after some minutes of silence | A new command, and a new login after each idle spell. This is the smaller one |

A later attempt looked for a way that adds nothing to the protocol, and found none that is sound.

| option | why not |
| --- | --- |
| The node refuses a write with an id that ends a long silence | Any idle client of a stock library would get `OVERLOADED` from a healthy node. And a late batch can come in several reads, so the node would have to hang up |
| The node holds such a write briefly, and a client that finds itself late resets the connection | The client can be paused again before it does |
| The client sends all but the last byte, looks at the clock, and sends that. The node ages a command from its first byte | Sound, but a batch can then have only one write with an id, since the next one's first byte must also leave before the look. It doubles the system calls and packets of every write |
| A timer in the client's kernel closes the socket | `TCP_USER_TIMEOUT` and keep-alives act only if the node stops answering |

### The fix

The first of those options is sound, and was turned down only for its cost. A right answer comes first, so it was taken.
Once a connection has been silent for two minutes, a write with an id gets `OVERLOADED`. The node answers the input that it has in hand, and hangs up.

- **Why two minutes.** Four were proposed. But an id outlasts its 15 minutes by only five, and `node.LongestAttempt` already spends 4:45 of those.
  Two of them are for the wait before a node reads the request. The silence includes that wait, so it can take its place and no more.
- **Tidemark's clients never meet it when idle.** All three close a connection that has been unused for 30 s. Left to the refusal, a
  quiet client's first burst of writes would have spent its retry budget, and looked like an overload.
- **Stock libraries send no id by themselves,** so their usual methods are never refused. A program that sends ids through a raw call gets one
  `OVERLOADED` after an idle spell, unless it pings. Nothing can spare it, since it sends the same bytes as a paused one.

| other way to spare an idle library | why not |
| --- | --- |
| Close every idle connection | All bare sessions would lose their tokens, and node-redis reports each close as an error |
| Hang up with no reply | Most libraries would resend the late write on a new connection |
| Trust the connection again after a `PING` | redis-py sends its `PING` after the program's last look at the clock |
| Trust it again once the refused id is repeated on it | A pool that sends the repeat elsewhere would be refused on that connection for ever |

The tests are `TestAWriteWithAnIDIsNotRunAfterALongSilence`, `TestALongSilenceCostsNothingToCommandsWithoutIDs` and
`TestAnUnusedConnectionIsClosedBeforeANodeWouldDistrustIt`. The mutant is `late-after-silence`.
