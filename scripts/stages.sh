# Sourced by scripts/test. It runs stages, each of which is a function named stage_NAME, and reports on them.
# A stage's output is held until it ends, so that stages which run together do not mix their lines.

results=$(mktemp -d)
chosen=
trap 'end_lanes; rm -rf "$results"' EXIT
trap 'end_lanes; report || true; exit 130' INT TERM HUP

# Each lane is a process group, so that an interrupt reaches all that it started.
end_lanes() {
	local lane
	for lane in $(jobs -pr); do
		kill -- "-$lane" 2>/dev/null || true
	done
}

# lane STAGE... runs the stages one after another, in the background.
lane() {
	set -m
	run_stages "$@" </dev/null &
	set +m
}

run_stages() {
	local name
	for name; do
		if is_chosen "$name"; then
			run_stage "$name"
		fi
	done
}

is_chosen() { [[ " $chosen " = *" $1 "* ]]; }

any_chosen() {
	local name
	for name; do
		is_chosen "$name" && return
	done
	return 1
}

has_passed() { [ -e "$results/$1.passed" ]; }

call_stage() { (set -e; stage=$1; "stage_$1") >"$results/$1.log" 2>&1; }

run_stage() {
	local name=$1 began=$SECONDS TIMEFORMAT='%0U %0S' status user system record
	record=$(record_of_pass "$name")
	if [ -e "$record" ] && [ -z "$again" ]; then
		printf '%-14s   skipped: the same inputs passed %s\n' "$name" "$(cat "$record")" >"$results/$name.row"
		touch "$results/$name.passed"
		echo "=== $name skipped: exactly these inputs passed on this machine $(cat "$record"). --again runs it."
		return
	fi
	# Bash ignores -e in all that a condition calls, so the status is read afterwards.
	set +e
	{ time call_stage "$name"; } 2>"$results/$name.cpu"
	status=$?
	set -e
	read -r user system <"$results/$name.cpu"
	printf '%-14s %7d s %7d s %7d s\n' "$name" $began $((SECONDS - began)) $((user + system)) >"$results/$name.row"
	if [ $status = 0 ]; then
		touch "$results/$name.passed"
		remember_pass "$name" "$record"
		printf '=== %s passed in %d s\n%s\n' "$name" $((SECONDS - began)) "$(cat "$results/$name.log")"
	else
		forget_pass "$record"
		echo "=== $name failed; its output comes at the end"
	fi
}

# Only the pool times each test. For the other stages, `go test` gives each package's time.
report_slowest() {
	local name
	printf '\nThe slowest tests and packages:\n'
	for name in $chosen; do
		if [ -e "$results/$name.durations" ]; then
			cat "$results/$name.durations"
		elif [ -e "$results/$name.log" ]; then
			awk -v stage="$name" '$1 == "ok" && $3 ~ /^[0-9.]+s$/ { sub(/.*quayside.tidemark./, "", $2); print $3, $2, "(" stage ")" }' "$results/$name.log"
		fi
	done | sort -rn | awk 'NR <= 25 { printf "%6.0f s  %s %s\n", $1, $2, $3 }'
}

# report prints the output of the stages that failed, the slowest tests, every stage's time, and the failures in brief.
# A stage counts as failed unless it is known to have passed.
report() {
	local name failed=
	for name in $chosen; do
		if ! has_passed "$name"; then
			failed+=" $name"
			printf '\n=== the output of %s\n' "$name"
			cat "$results/$name.log" 2>/dev/null || true
		fi
	done
	report_slowest
	printf '\n%-14s %9s %9s %9s\n' stage began took CPU
	for name in $chosen; do
		cat "$results/$name.row" 2>/dev/null || printf '%-14s did not end\n' "$name"
	done
	echo
	for name in $failed; do
		echo "FAIL: stage $name"
		grep -sE '^(--- FAIL|FAIL.|panic:|WARNING: DATA RACE)' "$results/$name.log" || tail "$results/$name.log" 2>/dev/null || true
	done
	[ -z "$failed" ] || return 1
	echo "Every stage passed, in $SECONDS s."
}
