# One MPI library for every MPI

**Problem.** Open MPI's handles are pointers and MPICH's are integers, so a wrapper library is
usually built once for each MPI, and preloading the wrong one crashes the job. A Debian package could
not know which MPI a site uses. `LD_PRELOAD` also reaches `mpirun` and every shell below it.

| Option | Builds | Needs MPI to build | Loads MPI into `mpirun` and shells |
|---|---|---|---|
| Typed wrappers from `mpi.h` that call `PMPI_*` (not built) | One for each MPI | Yes | Yes |
| Arguments passed on as machine words (chosen) | One | No | No |

Every argument of the calls that we time is an integer or a pointer, and the wrapper only
reads a poll's flag and hands the communicator back to `PMPI_Comm_size`. This leans on the calling
convention, where each such argument fills one register or stack slot, and not on the C standard. A
test compiles the list against both MPIs' headers to check the counts and types. All four bindings
of both MPIs worked at the first attempt.

The only MPI-specific fact is the value of `MPI_COMM_WORLD`, recognised by one symbol of each family.

Calls go on through `dlsym(RTLD_NEXT)` under their own name. So Fortran needs no conversion of
handles or of `MPI_IN_PLACE`, and a tool further down the chain still sees them. `RTLD_NEXT` misses
an MPI that was loaded privately, as Python's modules do, so then the loaded libraries are searched.

We considered one signature of 14 words for all calls, to do without the counts. A compiler may
write to the stack slots of arguments that the caller never passed, so we kept the counts.

**Cost,** for MPICH's `MPI_Barrier` on `MPI_COMM_SELF`, best of 20 on a shared AMD EPYC virtual
machine: 8 ns bare, 17 ns with the library and no tracer, 39 ns while recording. That was before
[call paths](naming-code.md), with which a call gains 60 to 70 ns, and a poll in a spin 4 ns.

**Against LAMMPS's own timers.** On `examples/slab.lammps` with four processes, LAMMPS gave 1.29 s
of pair and neighbour work on its slowest process and 0.52 s on average: a load balance of 0.40. The
report on the same run said 0.41, and named ranks 0 and 1, which hold the atoms.
