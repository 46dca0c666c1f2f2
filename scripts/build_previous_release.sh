#!/usr/bin/env bash
# Builds lemark and lemarkd of an earlier release from the git history, once, for the tests of upgrades.
# Prints the directory of its sources, which has the programs in bin/. Exits with 3 if the history lacks it.
# Usage: scripts/build_previous_release.sh [1.2.0 | 1.3.0]
set -euo pipefail
source "$(dirname "$0")/common.sh"

case ${1:-1.2.0} in
  1.2.0) commit=15a8c399 option=-DCMAKE_PROJECT_INCLUDE=$PWD/cmake/previous_release.cmake ;;
  1.3.0) commit=3e76b12b option=-DLEMARK_BUILD_TESTS=OFF ;;
  *) echo "unknown release '$1'; expected 1.2.0 or 1.3.0" >&2 && exit 2 ;;
esac
directory=$PWD/build/source-$commit
mkdir -p "$directory"
exec 9>"$directory.lock"
flock 9
if [[ ! -d $directory/bin ]]; then
  git cat-file -e "$commit" || exit 3
  git archive "$commit" | tar -x -C "$directory"
  cmake -S "$directory" --preset release "$option" >/dev/null
  run_ninja "$directory/build/release" lemark lemarkd >&2
  mv "$directory/build/release/bin" "$directory"
  rm -r "$directory/build"
fi
echo "$directory"
