# Sourced by scripts/test. It remembers which inputs of a stage have passed on this machine, so that the stage can be skipped.
# Only a stage that just computes declares its inputs. One in real time can fail on any run, so it always runs.

cache=${XDG_CACHE_HOME:-$HOME/.cache}/tidemark
again=

# record_of_pass STAGE prints the name of the file that exists if the stage's present inputs have passed.
# It prints nothing if they cannot be told: the stage declares none, or this is no git checkout, or a step failed.
record_of_pass() {
	local digest
	if ! declare -F "inputs_$1" >/dev/null; then
		return 0
	fi
	if digest=$({ "inputs_$1" && surroundings; } 2>/dev/null | git hash-object --stdin); then
		echo "$cache/passed/$1-$digest"
	fi
}

# remember_pass STAGE RECORD remembers nothing if an input changed while the stage ran.
remember_pass() {
	if [ -n "$2" ] && [ "$2" = "$(record_of_pass "$1")" ]; then
		mkdir -p "$cache/passed"
		date '+on %F at %T' >"$2"
	fi
}

# forget_pass RECORD keeps an earlier pass from hiding a failure of the same inputs.
forget_pass() {
	if [ -n "$1" ]; then
		rm -f "$1"
	fi
}

# tracked_files PATHSPEC... prints the name and a hash of each such file that git does not ignore, as it is on disk.
tracked_files() {
	local names
	names=$(git ls-files --cached --others --exclude-standard -- "$@" | sort -u) &&
		echo "$names" &&
		git hash-object --stdin-paths <<<"$names"
}

# sources_of PACKAGE... is tracked_files for the folders of some packages, and of all that they and their tests import.
sources_of() {
	local folders folder patterns=(go.mod go.sum scripts test/pool)
	folders=$(go list -deps -test -f '{{if and .Module .Module.Main}}{{.Dir}}{{end}}' "$@" | sort -u) || return 1
	for folder in $folders; do
		patterns+=("$folder")
	done
	tracked_files "${patterns[@]}"
}

# surroundings prints what can change a result besides the files: the flags, the tools, and the variables that Go code reads.
surroundings() {
	local variable
	echo "$cores" "$short" "$sample" ${go_arguments[@]+"${go_arguments[@]}"}
	for variable in GOGC GOMAXPROCS GODEBUG $(git grep -hoE --untracked '(Getenv\(|LookupEnv\(|= )"[A-Z][A-Z_]+"' -- '*.go' | cut -d'"' -f2 | sort -u); do
		if [ "$variable" != TIDEMARK_TEST_PROGRAMS ]; then
			printenv "$variable" | sed "s/^/$variable=/" || true
		fi
	done
	uname -srm &&
		go env GOVERSION GOFLAGS GOEXPERIMENT GOOS GOARCH CGO_ENABLED &&
		gcc --version &&
		node --version &&
		redis-server --version &&
		readlink clients/python/.venv
}
