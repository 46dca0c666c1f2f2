#!/usr/bin/env bash
# Installs missing packages and builds into build/release/bin.
# Usage: scripts/build.sh [TARGET...]
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages
build_preset release "$@"
