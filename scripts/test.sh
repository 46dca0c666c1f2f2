#!/usr/bin/env bash
# Installs missing packages, builds, and runs the given stages. The default, `release`, runs every test.
# `all` adds the linters, the fuzzers and the sanitizer builds, which take several times as long.
# Tests that read public data skip unless LEMARK_TEST_DATA names its directory.
# Each step writes its output, with the duration of each test, to build/logs.
# Usage: scripts/test.sh [all | {release|lint|fuzz|asan|tsan}...]
set -euo pipefail
source "$(dirname "$0")/common.sh"

all_stages=(release lint fuzz asan tsan)
declare -A disk_gib_by_stage=([release]=6 [lint]=1 [fuzz]=1 [asan]=3 [tsan]=2)
log_directory=build/logs
core_count=$(nproc)

exit_with_error() {
  echo "$1" >&2
  exit 2
}

# Installing Debian's prometheus would start a service, so the package is only unpacked, for its promtool.
unpack_promtool() {
  [[ ! -x build/prometheus/usr/bin/promtool ]] || return 0
  mkdir -p build/prometheus
  run_as_root apt-get update -qq
  (cd build/prometheus && apt-get download -qq prometheus && dpkg-deb --extract ./*.deb . && rm ./*.deb)
}

# Usage: require_disk_space GIB DIRECTORY
require_disk_space() {
  local available_gib=$(($(df --output=avail -k "$2" | tail -n 1) >> 20))
  ((available_gib >= $1)) || exit_with_error "$2 has $available_gib GiB of free space, but these stages need $1"
}

# Prints the output of COMMAND only if it fails.
# Usage: run_step NAME COMMAND...
run_step() {
  local start_seconds=$SECONDS log_path=$log_directory/$1.log
  echo "[$SECONDS s] $1 started"
  if ! "${@:2}" >"$log_path" 2>&1; then
    grep -avE '^\[[0-9]+/[0-9]+\] ' "$log_path"
    echo "[$SECONDS s] $1 FAILED" | tee -a "$log_directory/failures"
    return 1
  fi
  echo "[$SECONDS s] $1 passed in $((SECONDS - start_seconds)) s" \
    "$(grep -aE '^[0-9]+% tests passed|^=+ [0-9]+ passed' "$log_path")"
}

# Runs COMMAND beside the later steps if the host has enough cores. run_step records a failure.
start_steps() {
  "$@" &
  ((core_count >= 16)) || wait
}

has_stage() { [[ " ${stages[*]} " == *" $1 "* ]]; }

# Tests with the label real_time race the product's timeouts, so the others run at a lower priority.
# Usage: run_ctest PRESET
run_ctest() {
  local command=(ctest --preset "$1" -j "$(get_job_count)") exit_status=0
  "${command[@]}" --label-regex real_time &
  local real_time_pid=$!
  nice -n 19 "${command[@]}" --label-exclude real_time || exit_status=1
  wait $real_time_pid && return $exit_status
}

# Unlike the default, loadgroup hands out single tests, so that no worker ends with a long queue.
# Usage: run_pytest PRESET WORKER_COUNT [PYTEST_ARGUMENT...]
run_pytest() {
  LEMARK_BIN_DIRECTORY="$PWD/build/$1/bin" /usr/bin/python3 -m pytest -v -n "$2" --dist loadgroup \
    --junitxml "$log_directory/$1.xml" "${@:3}"
}

# The tests of real processes mostly wait, so these steps get the processor time that they leave.
run_idle_builds() {
  chrt --idle --pid 0 "$BASHPID"
  ! has_stage asan || run_step asan-build build_preset asan
  ! has_stage tsan || run_step tsan-build build_preset tsan
  ! has_stage fuzz || run_step fuzz-build build_preset fuzz lemark-fuzz lemark-fuzz-signature
}

# Usage: run_idle_lint BUILD_PID
run_idle_lint() {
  tail --pid "$1" -f /dev/null
  run_step lint chrt --idle 0 scripts/lint.sh
}

# Without a release in the git history, its tests skip.
build_previous_releases() {
  local release
  for release in 1.2.0 1.3.0; do scripts/build_previous_release.sh $release || (($? == 3)) || return; done
}

export TSAN_OPTIONS="suppressions=$PWD/tests/support/thread_sanitizer_suppressions.txt"

stages=("${@:-release}")
[[ ${stages[*]} != all ]] || stages=("${all_stages[@]}")
for stage in "${stages[@]}"; do
  [[ " ${all_stages[*]} " == *" $stage "* ]] ||
    exit_with_error "unknown stage '$stage'; expected all, or any of: ${all_stages[*]}"
done
if [[ ${CI:-} == true ]]; then
  for program in micromamba npm; do
    command -v "$program" >/dev/null || exit_with_error "CI=true requires $program, so that its tests do not skip"
  done
fi

required_gib=0
for stage in "${stages[@]}"; do ((required_gib += disk_gib_by_stage[$stage])); done
require_disk_space "$required_gib" "$PWD"
require_disk_space $((2 + core_count / 4)) "${TMPDIR:-/tmp}"

install_packages scripts/test_packages.txt
unpack_promtool
rm -rf "$log_directory"
mkdir -p "$log_directory"

if has_stage release; then
  run_step release-build build_preset release
  run_step previous-release-build build_previous_releases
fi
start_steps run_idle_builds
build_pid=$!
! has_stage lint || start_steps run_idle_lint $build_pid
if has_stage release; then
  run_step release-ctest run_ctest release || true
  run_step release-pytest run_pytest release $(((3 * core_count + 1) / 4)) || true
fi
wait $build_pid || true
! has_stage fuzz || start_steps run_step fuzz scripts/fuzz.sh
for preset in asan tsan; do
  ! has_stage $preset || start_steps run_step $preset-ctest run_ctest $preset
done
wait
# A test runs up to eight instrumented server processes. Without free cores, their leader hands over.
for preset in asan tsan; do
  ! has_stage $preset || run_step $preset-pytest run_pytest $preset $(((core_count + 3) / 4)) -m sanitizer || true
done
if [[ -e $log_directory/failures ]]; then
  cat "$log_directory/failures"
  exit 1
fi
echo "Stages ${stages[*]} passed in $SECONDS s"
