#!/usr/bin/python3
"""Fortran that follows the manual does not compile: three calls take no name, and laggard_size is missing.

Trigger: laggard_add, laggard_begin_lasting or laggard_outside with a name; laggard_size().
CONTROL=1 passes numbers, and asks for laggard_rank().
"""
from lib.programs import CONTROL, SOURCE, call, give_up, verdict

region = 'laggard_region("gpu")' if CONTROL else '"gpu"'
refused = []
for line in [
    f"call laggard_add({region}, 1d0)",
    f"call laggard_begin_lasting({region})",
    f"call laggard_outside({region})",
    f"print *, laggard_{'rank' if CONTROL else 'size'}()",
]:
    with open("app.f90", "w") as file:
        file.write(f"program app\nuse laggard\nimplicit none\n{line}\nend\n")
    if call(["gfortran", "-c", f"{SOURCE}/bindings/fortran/laggard.f90"]).returncode:
        give_up("the module does not compile")
    if call(["gfortran", "-c", "app.f90"]).returncode:
        refused.append(line)
verdict(not refused, "all four to compile", f"refusals of {refused}")
