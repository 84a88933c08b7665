#!/bin/bash
# Tries a build's rings: try.sh PATH/TO/laggard. It runs in namespaces of its own, and needs root.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --ipc --net --pid --fork --mount-proc --kill-child bash "$0" "$(realpath "$1")"
ip link set lo up
mount -t tmpfs tmpfs /dev/shm
laggard=$1 build=$(dirname "$1")
cd "$(mktemp -d)" && trap 'rm -r "$PWD"' EXIT
cc -x c - -I"$build/../include" -L"$build" -Wl,-rpath,"$build" -llaggard -o app <<'END'
#include <laggard/laggard.h>
#include <unistd.h>
int main(void) {
  laggard_init(0, 1);
  for (int step = 0; step < 100; ++step, laggard_step()) laggard_add(laggard_region("a", 0), 1), usleep(30000);
}
END
try() {
  "$laggard" run --out "$1.lag" -- sh -c "$2" 2> said
  echo "$1: status $?; $(grep -E 'wrote|no trace' said)"
}
try plain ./app
# shellcheck disable=SC2016
try cut './app & sleep 1.5; truncate -s 0 $LAGGARD_RINGS/*.ring; wait $!'
try container 'unshare --ipc ./app'
rm -rf /dev/shm/*
echo "segments left after /dev/shm was cleared: $(ipcs -m | grep -c ^0x)"
