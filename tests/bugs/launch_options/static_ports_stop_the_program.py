#!/usr/bin/python3
"""With Open MPI's static ports, `run`'s second mpirun races the user's for them, and the program often does not
run.

Trigger: `--mca oob_tcp_static_ipv4_ports 5000`, as behind a firewall, on two hosts. The command fails in about one
launch of four. In the others the tracer's mpirun loses, and there is no trace.
CONTROL=1 leaves the ports to Open MPI.
"""
from lib.launcher import CONTROL, main, need

LAUNCHES = 30


def scenario(site):
    def command(number):
        ports = "" if CONTROL else f"--mca oob_tcp_static_ipv4_ports {5000 + number}"
        return f"mpirun.openmpi {ports} -H n0,n1 -n 2 ./stepper 5 10"

    for number in range(5):
        need(site.sh(command(100 + number))[0] == 0, "the command fails by itself")
    for number in range(LAUNCHES):
        status, said = site.sh(f"$L run --out t{number}.lag -- {command(number)}")
        if status != 0:
            print(said)
            return False, f"expected the program to run; came status {status} in launch {number + 1}"
        if site.saved(f"t{number}.lag") != 5:
            return False, f"expected a trace of launch {number + 1}; came {said}"
    return True, f"expected the program to run; it did {LAUNCHES} times"


main(scenario, hosts=2)
