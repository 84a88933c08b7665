#!/bin/sh
# Runs the codec's golden tests with both compilers: unoptimised, and with the boldest flags that sites
# add. Each run also tries every instruction set that this processor has.
set -eu
cd "$(dirname "$0")/.."
for compilers in gcc:g++ clang:clang++; do
  for flags in -O0 '-Ofast -ffast-math -ffp-contract=fast -march=native'; do
    build=build/golden/${compilers%:*}${flags%% *}
    cmake -S . -B "$build" -G Ninja -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="$flags" \
      -DCMAKE_C_COMPILER="${compilers%:*}" -DCMAKE_CXX_COMPILER="${compilers#*:}" > /dev/null
    cmake --build "$build" --target golden_blocks
    "$build/golden_blocks" --gtest_brief=1
  done
done
