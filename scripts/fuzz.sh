#!/usr/bin/env bash
# Builds the libFuzzer targets with ASan and UBSan, and runs each for SECONDS (default 10). The corpus, the
# log and any failing input of a target are in build/fuzz/output/TARGET.
# Usage: scripts/fuzz.sh [SECONDS [TARGET...]]
set -euo pipefail
source "$(dirname "$0")/common.sh"

run_target() {
  local output_directory="build/fuzz/output/$2"
  local program=build/fuzz/bin/lemark-fuzz
  [[ $2 != signature ]] || program+=-signature
  mkdir -p "$output_directory/corpus"
  if LEMARK_FUZZ_TARGET="$2" "$program" "$output_directory/corpus" -max_total_time="$1" \
    -timeout=60 -max_len=16384 -artifact_prefix="$output_directory/" >"$output_directory/log" 2>&1; then
    echo "$2: $(grep DONE "$output_directory/log")"
  else
    echo "$2 failed:"
    tail -n 60 "$output_directory/log"
    return 1
  fi
}
export -f run_target

targets=("${@:2}")
((${#targets[@]} > 0)) || targets=(message frame batch plain_payment receipt log_segment sealed_segment snapshot trace credential signature)
build_preset fuzz lemark-fuzz lemark-fuzz-signature
printf '%s\n' "${targets[@]}" | xargs -n 1 -P "$(get_job_count)" bash -c 'run_target "$@"' run_target "${1:-10}"
