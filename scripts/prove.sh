#!/usr/bin/env bash
# Proves the promises of spec/lemark.m with cvc5 (docs/proof.md).
# Usage: scripts/prove.sh [--update-hints] [--jobs COUNT] [--dump-directory DIRECTORY] [PATTERN]
set -euo pipefail
source "$(dirname "$0")/common.sh"

command -v cvc5 >/dev/null || install_packages scripts/test_packages.txt
PYTHONPATH=spec exec /usr/bin/python3 -B -m proof "$@"
