package cluster

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quayside/tidemark/internal/harness/dev"
	"github.com/quayside/tidemark/internal/harness/dev/devtest"
)

// plainListener returns the address of a listener with no TLS, and the first bytes of each call to that.
func plainListener(t *testing.T) (address string, heard chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	heard = make(chan string, 64)
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			first := make([]byte, 1024)
			count, _ := caller.Read(first)
			heard <- string(first[:count])
			io.WriteString(caller, "-WRONGPASS as scripted\r\n")
			caller.Close()
		}
	}()
	return listener.Addr().String(), heard
}

func statusOfAListener(t *testing.T) (status []string, heard chan string) {
	address, heard := plainListener(t)
	t.Setenv("TIDEMARK_PASSWORD", "swordfish")
	return []string{"status", "--addr", address, "--user", "ann"}, heard
}

func TestAnImportSendsItsSourceNoPasswordInTheClearUnlessTold(t *testing.T) {
	address, heard := plainListener(t)
	heardIt := func() (found bool) {
		for len(heard) > 0 {
			found = strings.Contains(<-heard, "swordfish") || found
		}
		return found
	}
	words := []string{"import", "--addr", address, "--state", t.TempDir()}
	fails(t, "rediss://", append(words, "redis://ann:swordfish@"+address)...)
	t.Setenv("TIDEMARK_SOURCE_PASSWORD", "swordfish")
	fails(t, "rediss://", append(words, "redis://"+address)...)
	if heardIt() {
		t.Fatal("the listener heard the password")
	}
	fails(t, "", append(words, "--insecure", "redis://"+address)...)
	if !heardIt() {
		t.Error("with --insecure the listener heard no password")
	}
}

func TestAPasswordIsNotSentInTheClearUnlessTold(t *testing.T) {
	status, heard := statusOfAListener(t)
	fails(t, "--ca", status...)
	if len(heard) > 0 {
		t.Fatalf("the listener heard %q", <-heard)
	}
	fails(t, "WRONGPASS", append(status, "--insecure")...)
	if sent := <-heard; !strings.Contains(sent, "swordfish") {
		t.Errorf("with --insecure the listener heard %q", sent)
	}
}

func TestALocalClusterKeepsItsDataPrivate(t *testing.T) {
	t.Parallel()
	options := dev.Options{Dir: t.TempDir(), NodesPerRegion: 1, Secure: true, Binary: devtest.Binary(t)}
	options.Port = devtest.Ports(t, options.PortCount())
	devtest.Start(t, options).Stop()
	// Stores that are found open to all are closed again.
	must(t, os.Chmod(filepath.Join(options.Dir, "us-1", "stores"), 0o755))
	devtest.Start(t, options).Stop()
	for _, node := range []string{"us-1", "eu-1", "ap-1"} {
		status, err := os.Stat(filepath.Join(options.Dir, node, "stores"))
		must(t, err)
		if status.Mode().Perm() != 0o700 {
			t.Errorf("%s's stores are %v", node, status.Mode())
		}
	}

	options.Secure = false
	for range 2 { // a refusal must leave the folder secure
		open, err := dev.Start(t.Context(), options)
		if err == nil {
			open.Stop()
		}
		if err == nil || !strings.Contains(err.Error(), "--secure") {
			t.Errorf("starting a secure folder without a password gave %v", err)
		}
	}
}
