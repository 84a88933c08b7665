#!/bin/sh
# Builds the previous release from this clone's history, in build-previous/build, for the tests of upgrades.
set -eu
cd "$(dirname "$0")/.."

commit=0f31ff5d # Release 1.4.1.
folder=build-previous
[ "$(cat $folder/built 2>/dev/null)" != $commit ] || exit 0
rm -rf $folder
mkdir $folder
git archive $commit | tar -x -C $folder
$folder/packages/install build
# ccache cannot share a precompiled header.
cmake -S $folder -B $folder/build -G Ninja --log-level=WARNING -DLAGGARD_TESTS=OFF -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON
cmake --build $folder/build -j "$(nproc)"
echo $commit >$folder/built
