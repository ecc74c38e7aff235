package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quayside/tidemark/internal/ops/admin"
)

const scriptVariable = "TIDEMARK_TEST_RESTART_COMMAND"

// atATerminal runs a restart command twice, in a copy of the calling test that has a terminal of its own.
// It returns a function that types some keys, and then waits for the screen to show some text.
func atATerminal(t *testing.T, script string) func(keys, want string) {
	if script := os.Getenv(scriptVariable); script != "" {
		caught := make(chan os.Signal, 1)
		signal.Notify(caught, os.Interrupt)
		for range 2 {
			fmt.Println("ended:", restartByScript(script, os.Stdout)(t.Context(), admin.Member{Address: "127.0.0.1:1"}))
		}
		<-caught
		fmt.Println("the tool was interrupted")
		t.SkipNow()
	}
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	number, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	if err != nil || unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0) != nil {
		t.Fatal("no terminal could be made: ", err)
	}
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer terminal.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	tool := exec.CommandContext(ctx, os.Args[0], "-test.run", "^"+t.Name()+"$")
	tool.Env = append(os.Environ(), scriptVariable+"="+script)
	tool.Stdin, tool.Stdout, tool.Stderr = terminal, terminal, terminal
	tool.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	if err := tool.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cancel(); tool.Wait(); keyboard.Close() })
	screen := bufio.NewScanner(keyboard)
	return func(keys, want string) {
		t.Helper()
		io.WriteString(keyboard, keys)
		for screen.Scan() {
			if line := screen.Text(); strings.Contains(line, want) {
				return
			} else if strings.Contains(line, "ended:") {
				t.Fatalf("the screen shows %q, and not %q", line, want)
			}
		}
		t.Fatalf("the screen never showed %q", want)
	}
}

func TestCtrlCReachesNoProgramOfARestartCommand(t *testing.T) {
	flag := t.TempDir() + "/go-on"
	press := atATerminal(t, `env --default-signal=INT sh -c "echo begun; until [ -e `+flag+` ]; do sleep 0.05; done"`)
	press("", "begun")
	press("\x03\n", "^C")
	if err := os.WriteFile(flag, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	press("", "ended: <nil>")
	press("", "ended: <nil>")
	press("", "the tool was interrupted")
}

func TestARestartCommandCanAskForAPassword(t *testing.T) {
	const untilDeaf = `until stty -a | grep -q "intr = <undef>"; do sleep 0.05; done`
	press := atATerminal(t, `env --default-signal=INT sh -c 'exec </dev/tty; stty -echo; `+untilDeaf+`; echo password?; read word; echo "got $word"'`)
	for range 2 {
		press("", "password?")
		press("\x03secret\n", "secret")
		press("", "ended: <nil>")
	}
	press("\x03", "the tool was interrupted")
}
