#!/bin/bash
# What `laggard run` takes from one core of a host with 128 ranks. In a built checkout:
#
#     one_host.sh [steps|ticks] [SECONDS] [FLAGS OF RUN...]
#
# The tracer and the probe share the last core that this script may use, and the ranks get the rest.
# With VIEWER=1 the run is also asked what an open page asks, by a viewer on the ranks' cores, as if on a login host.
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d) kind=${1:-steps} seconds=${2:-76}
trap 'rm -rf "$work"' EXIT
cc -O2 "$here/ranks.c" -Iinclude -Lbuild -Wl,-rpath,"$PWD/build" -llaggard -o "$work/ranks"
cc -O2 "$here/probe.c" -o "$work/probe"
cores=$(/usr/bin/python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep=",")')
core=${cores##*,} start=$(($(date +%s) + 2))
taskset -c "$core" "$work/probe" $((start + seconds)) >"$work/log" &
watch_in_viewer() {
  sleep 6
  taskset -c "${cores%,*}" timeout $((seconds - 6)) build/laggard view run --cluster "$work/run/cluster.json" 2>/dev/null | {
    read -r url
    while curl -sf "${url}api/run" -o "$work/seen" && curl -s "${url}api/report" -o /dev/null; do sleep 2; done
  }
}
[ -z "${VIEWER:-}" ] || watch_in_viewer &
taskset -c "$core" build/laggard run --no-mpi --run run --work-dir "$work/run" --out "$work/t.lag" "${@:3}" -- \
  taskset -c "${cores%,*}" "$work/ranks" 0 128 128 $start "$seconds" "$kind" 2>"$work/said" || cat "$work/said"
wait
grep -q "(0 in gaps)" "$work/said" || { cat "$work/said" && exit 1; }
[ -z "${VIEWER:-}" ] || grep -q steps "$work/seen"
grep -ho "settled.*due" "$work"/run/logs/aggregator*
"$here/slowdown.py" $((start + 10)) $((start + seconds - 2)) "$work/log"
