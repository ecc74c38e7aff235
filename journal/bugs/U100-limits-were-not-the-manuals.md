# U100: Two limits were not those of the manual

**Found by** an independent test of the guards, on real processes.

**How it showed.** `EXISTS` of 65,535 keys worked only bare, and `XADD` took a field's name of over 1 KiB.

**Cause.** The words were counted as they were read, with the level, token and options. The parser of `XADD` did not share the check of a hash's fields.

**Fix.** At first the manual was changed to match. But a program that followed version 5's could still be refused, so the code now keeps both limits as they were written.
A script's `XADD` has the limit only from version 6, since how its calls are parsed is part of the log's format.

**Cost.** An import names a stream that has a longer name, and does not carry it. Stored entries and backups are not affected.

**Tests.** `TestALevelAndItsOptionsAreNotAmongACommandsWords` and `TestTheNameOfAnEntrysFieldHasTheLimitOfAnyFields`.
