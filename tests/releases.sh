#!/usr/bin/env bash
# Builds the earlier releases from this clone's history, for the tests of upgrades.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([1.0]=14c0fe1 [1.1]=3bb600d [1.2]=1908e41)
for release in "${!commits[@]}"; do
  folder=build-releases/$release
  if [ ! -d "$folder/build" ]; then
    mkdir -p "$folder"
    git archive "${commits[$release]}" | tar -x -C "$folder"
  fi
  "$folder/packages/install" build
  cmake -S "$folder" -B "$folder/build" -G Ninja --log-level=WARNING -DLAGGARD_TESTS=OFF
  cmake --build "$folder/build" -j "$(nproc)"
done
