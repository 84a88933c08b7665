#!/bin/bash
# What `laggard run` takes from one core of a host with 128 ranks. In a built checkout:
#
#     one_host.sh [steps|ticks] [SECONDS] [FLAGS OF RUN...]
#
# The tracer and the probe share the last core that this script may use, and the ranks get the rest.
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d) kind=${1:-steps} seconds=${2:-76}
trap 'rm -rf "$work"' EXIT
cc -O2 "$here/ranks.c" -Iinclude -Lbuild -Wl,-rpath,"$PWD/build" -llaggard -o "$work/ranks"
cc -O2 "$here/probe.c" -o "$work/probe"
cores=$(/usr/bin/python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep=",")')
core=${cores##*,} start=$(($(date +%s) + 2))
taskset -c "$core" "$work/probe" $((start + seconds)) >"$work/log" &
taskset -c "$core" build/laggard run --out "$work/t.lag" "${@:3}" -- \
  taskset -c "${cores%,*}" "$work/ranks" 0 128 128 $start "$seconds" "$kind" 2>"$work/said" || cat "$work/said"
wait
grep -q "(0 in gaps)" "$work/said" || { cat "$work/said" && exit 1; }
"$here/slowdown.py" $((start + 10)) $((start + seconds - 2)) "$work/log"
