# Sourced by the test scripts.

# install COMMAND DEBIAN-PACKAGE HOMEBREW-FORMULA
install() {
	command -v "$1" >/dev/null && return
	echo "installing $1"
	if command -v apt-get >/dev/null; then
		local as_root=()
		[ "$(id -u)" = 0 ] || as_root=(sudo)
		"${as_root[@]}" apt-get update -qq
		"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$2" >/dev/null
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
	install_modules test/interop examples/node
	# The race detector needs a C compiler.
	install gcc build-essential gcc
}

install_for_monitoring() {
	install promtool prometheus prometheus
	[ -n "${CHROMIUM-}" ] || install chromium chromium chromium
	install_modules test/console
}
