#!/usr/bin/python3
"""Under PALS there is no trace from 3,197 hosts up, if their names have 40 characters.

Trigger: all hosts were one word of the second mpiexec, and Linux limits a word to 128 KB. A stand-in for mpiexec notes
the hosts that it is given, and starts nothing. CONTROL=1 has 100 hosts, and not 12,288.
"""
from pathlib import Path

from lib.launcher import CONTROL, main

MPIEXEC = """#!/bin/bash
[ "$1" = --version ] && exec echo "mpiexec version 1.8.0 revision 0 built here"
[[ " $* " == *" host --join "* ]] || exec timeout 20 sh -c 'until [ -e seen ]; do sleep 0.1; done'
while [ $# -gt 0 ]; do
  case $1 in --hosts) tr , '\\n' <<<"$2" > given;; --hostfile) cat "$2" > given;; esac
  shift
done
mv given seen; exit 1
"""


def scenario(site):
    hosts = [f"x{index:05}c2s4b0n0.hsn.cm.cluster.example.org" for index in range(100 if CONTROL else 12288)]
    Path("nodes").write_text("\n".join(hosts))
    Path("mpiexec").write_text(MPIEXEC)
    print(site.sh("chmod +x mpiexec; PBS_NODEFILE=nodes $L run --interface lo -- ./mpiexec --ppn 12 ./app")[1])
    seen = Path("seen").read_text().split() if Path("seen").exists() else []
    return seen == hosts, f"expected the second mpiexec to get {len(hosts)} hosts; came {len(seen)}"


main(scenario)
