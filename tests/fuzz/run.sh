#!/bin/sh
# Usage: tests/fuzz/run.sh NAME [SECONDS] [LIBFUZZER_FLAG...]
# Builds NAME_fuzzer.cc with clang under the address and undefined-behaviour sanitizers, and runs
# it. Its corpus, and any input that fails, stay in build/fuzz.
set -eu
cd "$(dirname "$0")/../.."
name=$1
seconds=${2:-600}
shift $(($# < 2 ? $# : 2))

cmake -S . -B build/fuzz -G Ninja -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_BUILD_TYPE=Fuzz -DCMAKE_CXX_FLAGS='-O2 -gline-tables-only -D_GLIBCXX_ASSERTIONS -w' \
  -DLAGGARD_SANITIZE=address,undefined,fuzzer-no-link
cmake --build build/fuzz --target "${name}_fuzzer" sample_traces

# Some fuzzers spoil the golden files.
for archive in tests/golden/*-v4.tar.gz tests/golden/kept-rows/*.tar.gz; do
  sample=build/fuzz/samples/$(basename "$archive" .tar.gz)
  [ -d "$sample" ] || { mkdir -p "$sample" && tar -xzf "$archive" --no-same-owner -C "$sample"; }
done

corpus=build/fuzz/corpus/$name
mkdir -p "$corpus"
if [ "$name" = trace ]; then
  build/fuzz/sample_traces "$corpus"
  rm "$corpus"/*.truth
  cp tests/traces/golden/small.lag tests/traces/golden/*-4.lag "$corpus"
elif grep -q fuzz/input.h "tests/fuzz/${name}_fuzzer.cc"; then
  # Every input covers so much code that weighing rare features would take most of the time.
  set -- -entropic=0 -len_control=0 -max_len=256 "$@"
elif [ -d "tests/fuzz/${name}_seeds" ]; then
  cp "tests/fuzz/${name}_seeds"/* "$corpus"
fi
exec "build/fuzz/${name}_fuzzer" -max_total_time="$seconds" -timeout=20 -print_final_stats=1 \
  -artifact_prefix="build/fuzz/$name-" "$@" "$corpus"
