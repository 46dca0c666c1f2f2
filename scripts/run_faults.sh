#!/usr/bin/env bash
# Runs seeded faults on a loaded loopback cluster of the release build, and checks every promise.
# Usage: scripts/run_faults.sh [--rate N] [--duration SECONDS] [--seed N] [--faults FAULT...] [--adversary | --overlap]
set -euo pipefail
root="$(dirname "$0")/.."
PYTHONPATH="$root/tests:$root/sdk/python" exec /usr/bin/python3 -m fault.runner "$@"
