# Naming the code of an unmodified program

**Problem.** On LAMMPS, GROMACS, OpenFOAM, Quantum ESPRESSO and PETSc the first release gave one work
region, `outside MPI`. It said who was slow and never where. An earlier prototype had shown that the
call path of each MPI call is cheap to key (return address and stack depth, checked against the saved
return addresses), but that under 10% of the time is in the function that a path names. How long sampling lasts, and
how Python is read, have [since changed](naming-whole-run.md).

## What a work region is

| Option | Values | Fault |
|---|---|---|
| The stretch between two calls, named by their common caller (the fallback) | Measured | Nearly all of LAMMPS is `Verlet::run`. A small program is all `main` |
| The stretch, labelled with its most sampled function (not built) | Measured | Ranks must agree on a label: a rank with no atoms never runs `PairLJCut::compute`. And in `advect(); melt_ice(); MPI_Allreduce` it names the larger function, not the uneven one |
| Functions, each with its sampled share of its stretches' measured time (chosen) | Work and waits measured, the split estimated | About 2% of noise between sibling regions, steady for each rank |

The third needs no agreement between ranks or hosts, and its error is gradual, where a label flips.

**Wrong guess.** We first called a region "function in enclosing function", with the enclosing one
found by comparing the sample's stack with that of the MPI call before it. It was not alike on all
ranks. In LAMMPS rank 0 had 5.7 s in `PairLJCut::compute in lmp+0x11b0` and 0.9 s in
`PairLJCut::compute in Verlet::run`, because its first samples came before the site was unwound. In
OpenFOAM, whose `main` has a frame larger than the copy of the stack, one rank's smoother had no
enclosing function and the others' had. So a sample's name now depends on that sample alone, and the
enclosing function is only the region's parent.

The innermost function is often not one that a developer knows. PETSc gave `bli_daxpyv_generic_ref`,
and Quantum ESPRESSO FFTW's `apply`. So time in the C library counts for its caller, time in a library
of mathematics for the routine that was called, and time in a stripped library's private function for
its nearest public one.

**Wrong guess.** A wait's parent was the innermost of its callers that was a region. A short caller became one only if a sample fell in it, perhaps after
the wait had been saved, so LAMMPS's tree differed from run to run. The caller is now a region whenever its wait is, even with no time of its own.

## From thousands of paths to 256 regions

The process cannot name a path, and the ring has room for 256 meters.

- A second ring with a sparse row for each of the recorder's would have to follow every cut of steps
  and ticks. Wider rows would make each publishing slower, and the ring's reach shorter. Neither was built.
- Chosen: a stretch or call gets a meter once it has taken a price in time within about eight
  seconds, and the price doubles with every twenty meters given. The time of a stretch is booked when
  it ends, so a long first visit pays at once. The rest shares one meter, which is sampled like any
  other. So even a program with 20,000 paths before its main loop gets its function named.
- Waits are keyed by the calling instruction alone, since their name holds no more.

The agent rewrites each row through the latest shares, and holds rows back for 1.5 s while samples
come in. One `Dwfl` serves all processes of a program: each file gets a made-up address, and the words
read from a stack are translated on the way. Otherwise each process would open every library again.

## Naps

| Option | Fault |
|---|---|
| Every gap between polls is a wait | Erased 2.4 s of overlapped work in the prototype |
| Read the thread's processor time in the wrapper | A system call |
| Stand in front of `usleep`, `nanosleep` and `select` (not built) | Exact, but puts our code in every shell that inherits the preload, and misses futexes |
| The agent compares the gaps with the thread's sleep in `schedstat` (chosen) | A share over the last two seconds, not for each gap |

The same count shows a master whose main thread sleeps while another thread polls.

A loop that only polls is timed at every 64th call. If the 64 took no longer than polls take, all of
it was waiting; otherwise the excess is a gap like any other.

## Python

The machine's stack shows only `_PyEval_EvalFrameDefault`. Reading Python's frames from outside needs
offsets for each version and leave to trace the process. So a thread of the process samples
`sys._current_frames()`. At first it gave 0.00 s for a 4 ms function and 1.65 s for the script around
it, and 2.4 s instead of 0.4 s for the function after the slow one: the thread waited 5 ms for its
turn. With a turn of 0.1 ms while it samples, the four ranks had 0.39 to 0.45 s in that function. The thread was written
in Python at first, which [changed the program's speed](disturbance.md#python-314).

## The price of a sample

We expected a few microseconds a sample, and began with 150 a second. On an otherwise idle virtual
machine LAMMPS's loop of 8.6 s then took 1.8% longer (medians of seven runs in turn, 8.57 and 8.72 s).
A loop that only reads the clock lost about 2% to interruptions: over 100 µs a sample, which we put
down to the virtual timer. So the rate is 46 a second, for up to twenty seconds. Timed one by one, a sample
later took only 21 µs: see [the disturbance](disturbance.md).

## On real programs

Four ranks on a shared, busy machine, with no flags. The balance is the report's.

| Program | Made uneven by | Balance | Largest work region |
|---|---|---|---|
| LAMMPS, the slab | Atoms on ranks 0 and 1 | 0.37 | `PairLJCut::compute` |
| The same, lists every 20 steps | | 0.36; its own timers give 0.36 | The same: 5.32 s on rank 0, where its own timer has 5.31 s |
| GROMACS, six ranks, `-npme 2` | | Two groups | `nbnxm_kernel_ElecQSTab_VdwLJCombGeom_F_4xm`; `gather_f_bsplines` |
| OpenFOAM's `icoFoam` | Half the cells on rank 1, so 0.50 | 0.50 | `DICPreconditioner::precondition` |
| PETSc 3.18 and 3.25 | Half the rows on rank 2, so 0.50 | 0.49 and 0.53 | `MatMult_SeqAIJ` (3.25) |
| Quantum ESPRESSO 6.7, stripped | Two of five k-points on rank 0, so 0.63 | 0.61 | `libfftw3 in pw.x+0x487790` |
| Quantum ESPRESSO 7 | The same, with 64 bands | 0.62 | Rank 0 in `vloc_psi_k_acc_`, most of all `libfftw3 in fft_scalar_fftw3::cfft3ds` |
| mpi4py on MPICH 5 | One function on rank 2 | 0.48 | `count_pairs` |
| A task farm whose master naps | Worker 3 | 0.37 | `task`; the master only waits |

**What failed.** mpi4py on Open MPI 5 ended at its first `MPI_Allreduce_c`. It asks by a weak
reference whether MPI has that call, and found ours. An indirect function that answers null would be
the clean way, but the loader may call its resolver before our library is relocated. So `MPI_Init`
clears such references in the objects that are loaded by then.

GROMACS's log gave imbalances of 6.8, 8.0, 8.1, 8.8 and 12.7% in five runs: balances of 0.94, 0.93,
0.93, 0.92 and 0.89. The report gave 0.91, 0.88, 0.88, 0.89 and 0.82 for the same ranks, so four are
within 0.05. A later run gave 0.95 in the log and 0.83 in the report. Five more gave 0.71, 0.85, 0.82, 0.86 and 0.76 in the log, and 0.67, 0.80,
0.80, 0.77 and 0.65 in the report. Ours is always lower, and we guessed that GROMACS counts only the forces. The last run's timers suggest another
reason. With `-dlb no` it gathered its loads three times in 4,001 steps, so its average probably rests on those. Its timers for all steps have 15.6 s of
work and 8.0 s of waiting for forces, which is 0.66.

## A lost core and a stop

Ranks were pinned, at nice -20, on a machine whose 32 cores had a load of 55 to 145. The victim changed
from run to run, so some stops were in MPI and some in work. A run counts if a finding has the cause,
that rank alone, and both ends within 0.5 s.

| Program | 5 s stop | 3 s busy loop | Again | Again, a scheduling group for each rank |
|---|---|---|---|---|
| LAMMPS | 10 | 5 | 4 | 7 |
| LAMMPS, lists every 20 steps | 10 | 10 | 4 | 6 |
| GROMACS | 10 | 9 | 7 | 9 |
| OpenFOAM | 10 | 9 | 9 | 8 |
| Quantum ESPRESSO 7 | 10 | 8 | 4 | 8 |
| mpi4py on Open MPI | 10 | 10 | 4 | 7 |
| mpi4py on MPICH 5 | 10 | 10 | 10 | Not run |
| PETSc on MPICH 5 | 10 | 10 | 10 | Not run |
| The task farm | 10 | 9 | 10 | Not run |

Each figure is of ten runs, so the busy loop misses ten of ten. Other jobs took those cores too, and the
finding then covers more ranks or a longer time. Where no other rank lost 0.5 s, 159 of 165 runs counted;
elsewhere 28 of 75. The report cannot pick one spell out of such a background.

**Wrong guesses.** We expected nice -20 to keep other jobs off, but the kernel first shares a core among
process sessions. And a stop that GROMACS's report lacked was not dropped from the block's list: the
trace held it.

The runs showed two faults, now mended. The agent watched no process until the tree had formed, so with
slow stores the report said "No core was taken away" of a rank that had lost one. And a cheap lost core
could fall below the findings that are printed. One remains: in Quantum ESPRESSO a lost core was priced
at 48 ms, and 841 ms in the same seconds were called stalls.

**On eight cores of their own.** Every rank had a core, the tracer ran elsewhere, and the victim went round the ranks.
The same nine programs, with mpi4py on Open MPI 4, gave 90 of 90 for the stop and 87 of 90 for the busy loop. The three misses
are the task farm's napping master, which the scheduler lets in ahead of a busy loop: two reports said nothing of it, and one
gave it 283 ms over a longer time. Four runs of each fault with PETSc on Open MPI 4 and mpi4py on Open MPI 5 all counted.

**With resting polls,** each of the 90 runs had both faults, on different ranks, while the machine's other cores had a load of up to 140. The stop was repeated for up to a second
until the kernel showed the rank inside an MPI library, which succeeded in 72. The busy loop counted in 86 runs and the stop in 85.

| Miss | Runs | What was true |
|---|---|---|
| Nothing said of the farm's napping master | 3 | The run lost nothing: a round took 39.7, 31.0 and 33.5 ms beside the loop, and 40.4, 32.4 and 32.4 ms without |
| The busy loop's end placed 0.8 s early | 1 | The script, itself starved, took 4.0 s over its loop of 3 s |
| The right rank's stop placed 0.5 to 0.8 s early | 5 | Not established. The script's trial stops came just before |

The busy loop needs a session of its own: in one that also ran a build, it hardly slowed MPICH's ranks, and the report rightly found little or nothing.

GROMACS's groups were first called after their main regions, `nbnxm_kernel_ElecQSTab_VdwLJCombGeom_F_4xm` and
`gather_f_bsplines`. Going up the parents for as long as no other group's main region lies inside gives `do_force` and
`gmx_pmeonly`.
