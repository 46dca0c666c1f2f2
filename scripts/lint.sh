#!/usr/bin/env bash
# Runs clang-format, clang-tidy, flake8, mypy and gofmt. clang-tidy also shows that each source compiles
# without a unity build. Paths are relative to the repository root; the default is every file.
# Usage: scripts/lint.sh [FILE_OR_DIRECTORY...]
set -euo pipefail
source "$(dirname "$0")/common.sh"

mapfile -t files < <(comm -23 <(git ls-files --cached --others --exclude-standard -- "$@" | sort -u) \
  <(git ls-files --deleted | sort))
exit_status=0

# Usage: check_files PATTERN COMMAND... Passes the files that match PATTERN to xargs COMMAND.
check_files() {
  printf '%s\n' "${files[@]}" | { grep -P "$1" || true; } | xargs -r -d '\n' "${@:2}" || exit_status=1
}

check_files '\.(cc|h)$' clang-format --dry-run --Werror
check_files '\.py$' flake8
check_files '^(?!(.*/)?tests/).*(?<!_pb2)\.py$' mypy
check_files '\.go$' sh -c '! gofmt -d "$@" | grep .' gofmt
build_preset lint generated_headers
check_files '\.cc$' -n 1 -P "$(get_job_count)" clang-tidy -p build/lint --quiet \
  --extra-arg=-Wno-unknown-warning-option --extra-arg=-fno-caret-diagnostics
exit "$exit_status"
