#!/usr/bin/env bash
# Builds lemark and lemarkd of the previous release from the git history, once, for the tests of upgrades.
# Prints the directory of its sources, which has the programs in bin/. Exits with 3 if the history lacks it.
set -euo pipefail
source "$(dirname "$0")/common.sh"

commit=15a8c399
directory=$PWD/build/source-$commit
mkdir -p "$directory"
exec 9>"$directory.lock"
flock 9
if [[ ! -d $directory/bin ]]; then
  git cat-file -e "$commit" || exit 3
  git archive "$commit" | tar -x -C "$directory"
  cmake -S "$directory" --preset release -DCMAKE_PROJECT_INCLUDE="$PWD/cmake/previous_release.cmake" >/dev/null
  run_ninja "$directory/build/release" lemark lemarkd >&2
  mv "$directory/build/release/bin" "$directory"
  rm -r "$directory/build"
fi
echo "$directory"
