#!/usr/bin/env bash
# Regenerates the protobuf modules in lemark/v1, which are committed so that pip needs no protoc.
set -euo pipefail
cd "$(dirname "$0")"
protoc -I ../../proto --python_out=. --pyi_out=. lemark/v1/ledger.proto
