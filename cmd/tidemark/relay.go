package main

import (
	"io"
	"os"
	"os/exec"
	"time"
)

// relay returns what a command should write to in place of an output, and a function to call once the command has ended.
//
// Ctrl-C ends the reader of a pipe, such as tee, and the command's next write would then kill it. So a process copies
// to the pipe for as long as it can, and discards the rest. Unlike a goroutine, that outlives this tool, as the command may.
func relay(output io.Writer) (relayed io.Writer, done func(), err error) {
	if !isPipe(output) {
		return output, func() {}, nil
	}
	reader, input, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	copier := exec.Command("sh", "-c", "trap '' INT; cat; cat >/dev/null")
	copier.Stdin, copier.Stdout = reader, output
	if err := copier.Start(); err != nil {
		input.Close()
		return nil, nil, err
	}
	ended := make(chan struct{})
	go func() {
		_ = copier.Wait() // only output is lost
		close(ended)
	}()
	return input, func() {
		const lastOutput = 200 * time.Millisecond // a node that the command has started may keep the pipe for good
		input.Close()
		select {
		case <-ended:
		case <-time.After(lastOutput):
		}
	}, nil
}

// isPipe includes sockets, of which some shells make their pipelines.
func isPipe(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}
