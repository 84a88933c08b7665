#!/bin/bash
# One machine's part in timing blocks over many, for save_times.py. Every host plays 16,384 ranks at two steps a
# second, and has an aggregator on another machine. Start all before START, in Unix seconds, with the same FLAGS:
# --stores, --aggregators, --secret-file and --run.
#
#     saves_on_hosts.sh aggregator|host INDEX HOSTS START BLOCKS FLAGS...
set -eu
role=$1 index=$2 ranks=$(($3 * 16384)) start=$4 steps=$(($5 * 64 + 8))
if [ "$role" = aggregator ]; then
  exec laggard aggregator --index "$index" --budget 100GB --expected-steps $steps "${@:6}"
fi
exec laggard simulate --ranks $ranks --rank-range $((index * 16384))-$((index * 16384 + 16383)) --host "host$index" \
  --steps $steps --steps-per-second 2 --start-at "$start" --ring-rows 256 "${@:6}"
