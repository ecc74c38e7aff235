package main

import (
	"io"
	"os"
	"testing"

	"github.com/quayside/tidemark/internal/ops/admin"
)

func TestARestartCommandOutlivesTheReaderOfItsOutput(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	flag, ended := t.TempDir()+"/go-on", make(chan error, 1)
	go func() {
		script := "echo begun; until [ -e " + flag + " ]; do sleep 0.05; done; head -c 1000000 /dev/zero && echo starting"
		ended <- restartByScript(script, writer)(t.Context(), admin.Member{Address: "127.0.0.1:1"})
	}()
	said := make([]byte, len("begun\n"))
	if _, err := io.ReadFull(reader, said); err != nil || string(said) != "begun\n" {
		t.Errorf("the command said %q: %v", said, err)
	}
	reader.Close()
	if err := os.WriteFile(flag, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
