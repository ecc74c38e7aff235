# Sourced by the test scripts.

install_debian() {
	local as_root=()
	[ "$(id -u)" = 0 ] || as_root=(sudo)
	"${as_root[@]}" apt-get update -qq
	"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$1" >/dev/null
}

# install COMMAND DEBIAN-PACKAGE HOMEBREW-FORMULA
install() {
	command -v "$1" >/dev/null && return
	echo "installing $1"
	if command -v apt-get >/dev/null; then
		install_debian "$2"
	elif command -v brew >/dev/null; then
		brew install "$3"
	else
		echo "the tests need $1; install it and run this again" >&2
		exit 1
	fi
}

# install_modules FOLDER...
install_modules() {
	install node nodejs node
	install npm npm node
	local folder
	for folder; do
		if ! [ "$folder/node_modules/.package-lock.json" -nt "$folder/package-lock.json" ]; then
			(cd "$folder" && npm ci --no-audit --no-fund)
		fi
	done
}

install_for_tests() {
	# The tests run real Redis clients against the cluster.
	install redis-cli redis-tools redis
	install redis-benchmark redis-tools redis
	install redis-server redis-server redis # whose replies they compare
	install_modules test/interop
	install_redis_py
	install_modules clients/typescript
	install_python_tools
	# The race detector needs a C compiler.
	install gcc build-essential gcc
}

install_for_monitoring() {
	install promtool prometheus prometheus
	[ -n "${CHROMIUM-}" ] || install chromium chromium chromium
	install redis-cli redis-tools redis
	install_modules test/console
}

install_redis_py() {
	for python in /usr/bin/python3 python3; do
		"$python" -c 'import redis' 2>/dev/null && return
	done
	echo "installing redis-py"
	if command -v apt-get >/dev/null; then
		install_debian python3-redis
	else
		install python3 python3 python
		python3 -m pip install --quiet --user --break-system-packages redis
	fi
}

# install_python_tools makes clients/python/.venv, which has the linter, the type checker, what builds a wheel, a
# recent redis-py and the library limits. It is a link into the user's cache, so that checkouts share it.
install_python_tools() {
	local ruff=0.16.9 mypy=2.3.0 redis=7.4.0 setuptools=84.0.0 limits=5.8.0
	local tools=${XDG_CACHE_HOME:-$HOME/.cache}/tidemark/python-$ruff-$mypy-$redis-$setuptools-$limits
	if ! [ -e "$tools/complete" ]; then
		echo "installing ruff, mypy and redis-py $redis"
		rm -rf "$tools"
		if command -v micromamba >/dev/null; then
			micromamba create -q -y -p "$tools" -c conda-forge python=3.11 pip \
				"ruff=$ruff" "mypy=$mypy" "redis-py=$redis" "setuptools=$setuptools" "limits=$limits"
		else
			if command -v apt-get >/dev/null && ! python3 -c 'import ensurepip' 2>/dev/null; then
				install_debian python3-venv
			fi
			python3 -m venv "$tools"
			"$tools/bin/pip" install --quiet "ruff==$ruff" "mypy==$mypy" "redis==$redis" "setuptools==$setuptools" "limits==$limits"
		fi
		touch "$tools/complete"
	fi
	ln -sfn "$tools" clients/python/.venv
}

# install_release_tools sets goreleaser to the words that run that program.
install_release_tools() {
	local version=2.11.2
	local tools=${XDG_CACHE_HOME:-$HOME/.cache}/tidemark/goreleaser-$version
	goreleaser=(go run "github.com/goreleaser/goreleaser/v2@v$version")
	if command -v micromamba >/dev/null; then
		[ -x "$tools/bin/goreleaser" ] || micromamba create -q -y -p "$tools" -c conda-forge "goreleaser=$version"
		goreleaser=("$tools/bin/goreleaser")
	fi
}
