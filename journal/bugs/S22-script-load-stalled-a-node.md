# S22: `SCRIPT LOAD` from many connections stalled a node

**Found by** an independent test of the guards.

**How it showed.** 3,000 connections each loaded one script of 28 KB. Another user's write waited 9 to 14 s.

**Cause.** Each connection compiled it, on a goroutine of its own, so the lane waited among thousands.

**Fix.** A node compiles a script for `SCRIPT LOAD` once, and only one at a time. One that has waited 2 s gets `OVERLOADED`.

**Tests.** `TestManyLoadsCompileEachScriptOnceAndOneAtATime`.

**Cost.** New scripts are loaded on one core.
