#!/usr/bin/env bash
# Installs missing packages, builds, and writes the Debian packages to build/packages.
set -euo pipefail
source "$(dirname "$0")/common.sh"

install_packages scripts/test_packages.txt
build_preset release lemark lemarkd
cpack --config build/release/CPackConfig.cmake -B build/packages
