# U102: `export` and `feed list` printed control codes

**Found by** an independent test of the tools, on real processes.

**How it showed.** A user's U+009B and U+202E reached the operator's terminal from `export`. `feed list` printed a prefix as it was.

**Cause.** JSON requires escapes only below U+0020, and `feed list` had none.

**Fix.** Package `terminal` escapes control and format characters as JSON does. It is used by `export` and `compare`, the JSON of `status` and `top`, the reports of `import` and `export`, which can quote a source's error, and every tool's last error.
`feed list` quotes a prefix as `top` does a key.

**Cost.** Such a character takes six bytes in an export, or twelve. Text beyond ASCII is copied once more, which was not timed.

**Tests.** `TestExportedTextCannotControlATerminal` and `TestEscapedTextControlsNothingAndIsTheSameJSON`.
