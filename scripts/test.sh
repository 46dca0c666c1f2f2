#!/usr/bin/env bash
# Installs missing packages, builds, and runs the given stages. The default, `release`, runs every test.
# `all` adds the linters, the fuzzers and the sanitizer builds, which take several times as long.
# Tests that read public data skip unless LEMARK_TEST_DATA names its directory.
# Usage: scripts/test.sh [all | {release|lint|fuzz|asan|tsan}...]
set -euo pipefail
source "$(dirname "$0")/common.sh"

all_stages=(release lint fuzz asan tsan)
summary_lines=()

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

# Runs COMMAND, and keeps the lines of its output that match PATTERN for the summary.
# Usage: run_tests LOG_PATH PATTERN COMMAND...
run_tests() {
  "${@:3}" | tee "$1"
  mapfile -t -O "${#summary_lines[@]}" summary_lines < <(grep -E "$2" "$1")
}

# Usage: test_preset PRESET [PYTEST_ARGUMENT...]
test_preset() {
  build_preset "$1"
  run_tests "build/$1/ctest.log" '^[0-9]+% tests passed' ctest --preset "$1" -j "$(get_job_count)"
  # A test runs up to eight server processes, so each worker gets four cores.
  LEMARK_BIN_DIRECTORY="$PWD/build/$1/bin" run_tests "build/$1/pytest.log" '^=+ [0-9]+ passed' \
    /usr/bin/python3 -m pytest -n "$((($(nproc) + 3) / 4))" "${@:2}"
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

install_packages scripts/test_packages.txt
unpack_promtool
for stage in "${stages[@]}"; do
  start_seconds=$SECONDS
  case "$stage" in
    release) test_preset release ;;
    lint)
      build_preset release
      scripts/lint.sh
      ;;
    asan | tsan) test_preset "$stage" -m sanitizer ;;
    fuzz) scripts/fuzz.sh ;;
  esac
  summary_lines+=("Stage $stage passed in $((SECONDS - start_seconds)) s")
done
printf '%s\n' "" "${summary_lines[@]}"
