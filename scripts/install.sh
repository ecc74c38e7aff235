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
