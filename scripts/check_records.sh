#!/usr/bin/env bash
# Checks what clients sent and received against the promises in docs/promises.md.
# Usage: scripts/check_records.sh --genesis FILE [--exclusive] RECORD...
set -euo pipefail
root="$(dirname "$0")/.."
PYTHONPATH="$root/tests:$root/sdk/python" exec /usr/bin/python3 -m fault.check_records "$@"
