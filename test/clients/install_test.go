package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// A language is how to start one client's programs.
type language struct {
	name        string
	interpreter string
	folder      string // where its package is installed, with the programs beside it
	extension   string
	environment []string
}

func (l *language) command(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(l.interpreter, append([]string{program + l.extension}, arguments...)...)
	command.Dir = l.folder
	command.Env = append(os.Environ(), l.environment...)
	return command
}

// installAll builds each package, and installs it outside the checkout.
// Python's runs twice: on the system's redis-py, which may be years old, and on a recent one.
func installAll(t testing.TB) []*language {
	self, err := os.Executable()
	must(t, err)
	source, err := filepath.Abs("../../clients")
	must(t, err)
	tools := filepath.Join(source, "python/.venv/bin/python")
	for _, needed := range []string{tools, filepath.Join(source, "typescript/node_modules")} {
		if _, err := os.Stat(needed); err != nil {
			t.Fatalf("%v; scripts/test installs that", err)
		}
	}
	node := t.TempDir()
	python := t.TempDir()
	var installing sync.WaitGroup
	installing.Go(func() { installTypeScript(t, filepath.Join(source, "typescript"), node) })
	installing.Go(func() { installPython(t, filepath.Join(source, "python"), tools, python) })
	installing.Wait()
	if t.Failed() {
		t.FailNow()
	}
	return []*language{
		{name: "go", interpreter: self, environment: []string{asDriver + "=1"}},
		{name: "typescript", interpreter: "node", folder: node, extension: ".js"},
		{name: "python", interpreter: systemPython(t), folder: python, extension: ".py"},
		{name: "python-recent", interpreter: tools, folder: python, extension: ".py"},
	}
}

// The programs are compiled against the installed declarations, as a user's would be.
func installTypeScript(t testing.TB, source, folder string) {
	runShell(t, folder, `
		echo '{"type": "module"}' >package.json
		npm install --prefer-offline --no-audit --no-fund "./$(npm pack --silent "$1")"
		cp "$1"/test/*.ts .
		"$1/node_modules/.bin/tsc" --strict --skipLibCheck --module nodenext --target es2023 --lib es2023 \
			--typeRoots "$1/node_modules/@types" --types node ./*.ts`, source)
}

func installPython(t testing.TB, source, tools, folder string) {
	runShell(t, t.TempDir(), `
		cp -R "$1/src" "$1/pyproject.toml" "$1/README.md" .
		"$2" -m pip wheel --quiet --no-index --no-deps --no-build-isolation .
		"$2" -m pip install --quiet --no-index --no-deps --target "$3" ./*.whl
		test -e "$3/tidemark/py.typed"
		cp "$1"/tests/*.py "$3"`, source, tools, folder)
}

func runShell(t testing.TB, folder, lines string, arguments ...string) {
	shell := exec.Command("sh", append([]string{"-ec", lines, "sh"}, arguments...)...)
	shell.Dir = folder
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Errorf("%s\n%v\n%s", lines, err, output)
	}
}

func systemPython(t testing.TB) string {
	for _, python := range []string{"/usr/bin/python3", "python3"} {
		err := exec.Command(python, "-c", "import redis, sys; assert sys.version_info >= (3, 11)").Run()
		if err == nil {
			return python
		}
	}
	t.Fatal("no Python of 3.11 or later has redis-py; scripts/test installs that")
	return ""
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
