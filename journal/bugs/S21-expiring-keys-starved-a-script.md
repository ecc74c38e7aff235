# S21: Keys that expired in turn starved a script

**Found by** an independent test of transactions and scripts.

**How it showed.** A script named 128 keys whose deadlines were 8 ms apart. Seven or eight of ten were refused with `BEHIND`.

**Cause.** A transaction waits for any deadline among the stamps that it may take. It allowed eight for each key and command, which came to over 9 ms for a script.

**Fix.** Once its key is settled a write takes one stamp, so from version 6 the span is about 1.1 ms, and a quarter of that or less for a script that cannot write. To judge all deadlines at the start was reasoned about: later writes would then be stamped after a deadline that they had ignored, which the rules of expiry do not allow.

**Tests.** `TestAScriptRunsBetweenDeadlinesThatAreCloseTogether`. The generator of work checks that no transaction overruns its span.

**Cost.** It waits for version 6. A script that writes can still be starved, if its keys' deadlines come about every millisecond without a break.
