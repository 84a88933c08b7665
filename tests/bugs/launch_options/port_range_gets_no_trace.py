#!/usr/bin/python3
"""With a range of ports for Open MPI's daemons, as behind a firewall, a job on several hosts gets no trace.

Trigger: `mpirun --mca oob_tcp_dynamic_ipv4_ports 40000-40100 -H n0,n1`. There is no firewall here.
CONTROL=1 gives no range.
"""
from lib.launcher import CONTROL, main


def scenario(site):
    ports, came = "" if CONTROL else "--mca oob_tcp_dynamic_ipv4_ports 40000-40100", []
    command = f"mpirun.openmpi {ports} -H n0,n1 ./stepper 100 20"
    site.must(command)
    for number in range(3):
        status, output = site.sh(f"$L run --out t{number}.lag -- {command}")
        print(output)
        came.append((status, site.saved(f"t{number}.lag")))
    return came == [(0, 100)] * 3, f"expected status 0 and 100 saved steps each time; came {came}"


main(scenario, hosts=2)
