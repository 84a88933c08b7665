#!/usr/bin/python3
"""All procedures of a Fortran submodule are one region, `__ocean`, and the report cites the balanced one's line.

Trigger: plain Fortran 2008. gfortran calls a submodule's own procedure __ocean.impl_MOD_ice.
CONTROL=1 puts the procedures in a module.
"""
from lib.programs import CONTROL, build, mpirun, run, seconds, show, tool, verdict

OPENING = """
 interface
  module subroutine step(rank)
   integer, intent(in) :: rank
  end subroutine
 end interface
end module
submodule (ocean) impl"""
build(
    f"""
module ocean{"" if CONTROL else OPENING}
contains
 subroutine advect(n)
  integer :: n, i; real(8), volatile :: x
  x = 1; do i = 1, n; x = x * 1.0000001d0; end do
 end subroutine
 subroutine ice(n)
  integer :: n, i; real(8), volatile :: x
  x = 1; do i = 1, n; x = x * 1.0000002d0; end do
 end subroutine
 {"" if CONTROL else "module "}subroutine step(rank)
  integer, intent(in) :: rank
  call advect(5000000); if (rank == 1) call ice(3000000)
 end subroutine
end
program model
 use mpi; use ocean
 integer :: error, rank, steps
 call mpi_init(error); call mpi_comm_rank(mpi_comm_world, rank, error)
 do steps = 1, 200; call step(rank); call mpi_barrier(mpi_comm_world, error); end do
 call mpi_finalize(error)
end
""",
    "-fno-inline",
    compiler=tool("mpif90"),
    suffix=".f90",
)
print(run([*mpirun(2), "./app"]).stderr)
sums = seconds(1)
show(sums)
names = sorted(name for (name, kind), value in sums.items() if kind == "work" and value > 0)
verdict(any(name.endswith("ice") for name in names), "a region for ice", names)
