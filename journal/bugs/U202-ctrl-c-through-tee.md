# U202: Ctrl-C left a node down if a rolling restart was logged with `tee`

**Found by** an independent test of the tools, on real processes.

**How it showed.** The operator ran `rolling-restart --command … 2>&1 | tee log`, and pressed Ctrl-C while a node was stopped. The node stayed down, and nothing said so.

**Cause.** The command wrote to the tool's own pipe. Ctrl-C ended `tee`, and the command's next write killed it with `SIGPIPE`.

**Fix** (`cmd/tidemark/relay.go`). If the output is a pipe, the command writes to a small process that copies to it for as long as it can, and then discards the rest.
A goroutine would end with the tool, at a second Ctrl-C, and so would break the pipe of any node that the command had left running.

**Test.** `TestARestartCommandOutlivesTheReaderOfItsOutput`.

**Cost.** A step takes 0.2 s longer if its command leaves a program behind that keeps the pipe. The line with `--from` is still lost with `tee`, so the manual advises `tee -i`.
