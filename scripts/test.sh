#!/usr/bin/env bash
# Installs missing packages, builds, and runs the linters and every test, also under sanitizers.
# Tests that read public data skip unless LEMARK_TEST_DATA names its directory.
# Usage: scripts/test.sh [release|lint|asan|tsan|fuzz]...
set -euo pipefail
source "$(dirname "$0")/common.sh"

summary_lines=()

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

# gRPC, OpenSSL and spdlog are not instrumented, so their calls of memcpy and free would look like races.
export TSAN_OPTIONS="ignore_interceptors_accesses=1 suppressions=$PWD/tests/support/thread_sanitizer_suppressions.txt"

stages=("$@")
((${#stages[@]} > 0)) || stages=(release lint fuzz asan tsan)
install_packages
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
    *)
      echo "unknown stage '$stage'; expected release, lint, asan, tsan or fuzz" >&2
      exit 2
      ;;
  esac
  summary_lines+=("Stage $stage passed in $((SECONDS - start_seconds)) s")
done
printf '%s\n' "" "${summary_lines[@]}"
