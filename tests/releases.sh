#!/usr/bin/env bash
# Builds earlier releases from this clone's history, for the tests of upgrades.
#   releases.sh [RELEASE...]   builds those, or all, in build-releases/RELEASE/build
#   releases.sh --list         names them
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([1.3]=1134e43 [1.4]=eddf2b5d)
[ "${1:-}" != --list ] || exec printf '%s\n' "${!commits[@]}"
[ $# -gt 0 ] || set -- "${!commits[@]}"
for release in "$@"; do
  folder=build-releases/$release
  [ ! -x "$folder/build/laggard" ] || [ -e "$folder/unfinished" ] || continue
  mkdir -p "$folder"
  touch "$folder/unfinished"
  git archive "${commits[$release]}" | tar -x -C "$folder"
  "$folder/packages/install" build
  cmake -S "$folder" -B "$folder/build" -G Ninja --log-level=WARNING -DLAGGARD_TESTS=OFF
  cmake --build "$folder/build" -j "$(nproc)"
  rm "$folder/unfinished"
done
