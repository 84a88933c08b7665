#!/usr/bin/python3
"""A hung `mpirun --version` or `ompi_info` holds the command back for 30 s.

Trigger: mpirun or a site's wrapper hangs when it is asked for its version, or the ompi_info beside it does. The command
must start all the same, and keep the variables that a file lists. One that is only slow must still get the trace of
other hosts. CONTROL=1 lets nothing hang.
"""
import os
import time
from pathlib import Path

from lib.launcher import CONTROL, main, until

HANG = "" if CONTROL else "sleep 1000"


def script(path, text):
    Path(path).parent.mkdir(exist_ok=True)
    Path(path).write_text(f"#!/bin/sh\n{text}\n")
    os.chmod(path, 0o755)


def scenario(site):
    script("hung/mpirun", f'case $1 in --version) {HANG};; esac; exec mpirun.openmpi "$@"')
    script("slow/mpirun", 'case $1 in --version) sleep 2;; esac; exec mpirun.openmpi "$@"')
    script("bin/ompi_info", f'{HANG}\nexec /usr/bin/ompi_info "$@"')
    script("slow/ompi_info", 'sleep 2; exec /usr/bin/ompi_info "$@"')
    site.must("cp /usr/bin/mpirun.openmpi bin/mpirun; cp -rL /etc/openmpi etc; mkdir -p home/.openmpi")
    Path("home/.openmpi/mca-params.conf").write_text("mca_base_env_list = STEPS=7\n")
    Path("tuned").write_text("-mca mca_base_env_list STEPS=7\n")
    Path("hang.c").write_text("""#include <string.h>
        #include <unistd.h>
        __attribute__((constructor)) static void hang(int count, char** words) {
          if (count == 2 && !strcmp(words[1], "--version")) sleep(SECONDS);
        }""")
    site.must(f"cc -shared -fPIC -DSECONDS={0 if CONTROL else 1000} hang.c -o hang.so")
    commands = ["LD_PRELOAD=$PWD/hang.so $RUN mpirun.openmpi -H n0,n1 -x STEPS=7",
                "LD_PRELOAD=$PWD/hang.so STEPS=7 $RUN mpirun.mpich -hosts n0,n1",
                "STEPS=7 $RUN hung/mpirun --oversubscribe", "$RUN bin/mpirun -H n0,n1 -x STEPS=7",
                "OMPI_MCA_mca_base_env_list=STEPS=7 $RUN bin/mpirun -H n0,n1",
                "HOME=$PWD/home $RUN bin/mpirun --oversubscribe", "$RUN bin/mpirun --oversubscribe --tune tuned",
                "HOME=$PWD/home $RUN slow/mpirun -H n0,n1"]
    for number, command in enumerate(commands):
        began, limit = time.monotonic(), 20 if "slow/" in command else 8
        run = site.start(command.replace("$RUN", f"$L run --out {number}.lag --")
                         + f" -n 2 sh -c 'touch {number}.began; ./stepper $STEPS 10'")
        until(lambda: Path(f"{number}.began").exists() or run.poll() is not None, limit)
        delay = time.monotonic() - began
        came = (run.wait(60), site.saved(f"{number}.lag")) if delay < limit else f"no start in {limit} s"
        if came != (0, 7):
            print(Path("said").read_text())
            return False, f"expected `{command}` at once, with status 0 and 7 steps; came {came}"
        print(f"{delay:.1f} s: {command}")
    return True, "expected each command at once, and its trace; they came"


main(scenario, hosts=2)
