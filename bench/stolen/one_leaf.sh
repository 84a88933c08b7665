#!/bin/bash
# What a large run's leaf and one of its agents take from their cores: 1,024 ranks on 8 hosts, played
# on one machine. In a built checkout, with four cores or more:
#
#     one_leaf.sh [steps|ticks] [SECONDS] [FLAGS OF THE AGGREGATOR...]
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d -p /dev/shm) kind=${1:-steps} seconds=${2:-140}
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
cc -O2 "$here/ranks.c" -Iinclude -Lbuild -Wl,-rpath,"$PWD/build" -llaggard -o "$work/ranks"
cc -O2 "$here/probe.c" -o "$work/probe"
read -r leaf_core agent_core others < <(/usr/bin/python3 -c \
  'import os; a, b, *rest = sorted(os.sched_getaffinity(0)); print(a, b, ",".join(map(str, rest)))')
port=$((20000 + 4 * leaf_core)) start=$(($(date +%s) + 4))
build/laggard new-cluster "$work/cluster.json" --stores "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" >/dev/null 2>&1
cluster=(--cluster "$work/cluster.json") run=(--aggregators "127.0.0.1:$((port + 3))" --run leaf)
for store in 0 1 2; do
  taskset -c "$others" build/laggard store "${cluster[@]}" --index $store --data "$work/store$store" 2>/dev/null &
done
for host in {0..7}; do
  mkdir -m 700 "$work/$host"
  taskset -c "$( ((host == 0)) && echo "$agent_core" || echo "$others")" \
    build/laggard agent "${cluster[@]}" "${run[@]}" --rings "$work/$host" --host "host$host" 2>/dev/null &
  LAGGARD_RINGS=$work/$host taskset -c "$others" "$work/ranks" $((host * 128)) 128 1024 $start "$seconds" "$kind" &
done
for core in "$leaf_core" "$agent_core"; do taskset -c "$core" "$work/probe" $((start + seconds)) >"$work/$core.log" & done
taskset -c "$leaf_core" build/laggard aggregator "${cluster[@]}" "${run[@]}" --index 0 \
  --expected-seconds 43200 "${@:3}" 2>"$work/said"
grep -m 2 -o "settled.*due" "$work/said"
"$here/slowdown.py" $((start + 10)) $((start + seconds - 2)) "$work"/*.log
