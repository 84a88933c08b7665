# What runs inside the user's process

**Problem.** `run` preloads two libraries into every process of a job. An independent check found that
they deadlocked Python ranks, crashed coroutines, ended a serial program with status 127, kept a program in
an older container from starting, and raised `FE_INEXACT`. Each came from something that we did there
without having asked what the program might be doing. So here is all of it.

| When | What the libraries do | Why that is safe |
|---|---|---|
| Loading | Need the C library | They ask for no symbol version. What musl lacks is weak, and then they record nothing |
| Loading | Export MPI's names | References that should not have reached us are mended before their object runs |
| Each object's start | Read its relocations, and perhaps change one | Under the loader's lock, with no `dlopen`, `dlsym` or allocation, and `errno` is kept |
| `MPI_Init` | Look up the real calls | The same reader of the loader's tables. `dlerror` is untouched |
| `MPI_Init` | Ask MPI for rank and size | Only if `MPI_Initialized` says so, and only for a known binary interface |
| Set-up | Make and map two files, and copy `/proc/self/maps` | Space is reserved, so no `SIGBUS`; the size limit is checked, so no `SIGXFSZ`; no descriptor stays open |
| Set-up | Add handlers for `fork` and `exit` | The first only clears pointers. The second only writes to the ring. The libraries are never unloaded |
| Each call | Read the clock, and do arithmetic | Integers only. The one conversion to `double`, for the agent, is exact |
| Each call | Read return addresses from the stack, and once a path copy 16 KB of it | Only between the stack pointer and the top of a range that the kernel has said is whole |
| Each call | Use numbers from the shared path file | Counts that place a write are private copies. Those from the agent are bounded where they are used |
| Each call | Keep "inside MPI" for the thread | An exception clears it, and a `longjmp` is noticed |
| Each call | Name regions | They have 256 places of their own |
| Never | Threads, signals, timers, Python's interface, `prctl` | Sampling is the [agent's](python-from-outside.md) |

`PR_SET_PTRACER` would let the agent read a rank under Yama. We do not call it: a process has one such
setting, MPI uses it for single-copy transfers, and it is not ours to weaken.

## References that should not reach us

A weak reference to `MPI_Init` finds our wrapper, in a program that has no MPI.

| Option | Against |
|---|---|
| Clear such references in `MPI_Init`, as before | Too late for the program that asks whether to call it |
| Clear them in our constructor | Other libraries' constructors run first, and `dlopen` comes later |
| Indirect functions that resolve to null | Libraries that are relocated before ours would run its resolvers unrelocated, and glibc prints a warning |
| `LD_AUDIT` | Sees no eager binding before glibc 2.35, and none without a PLT |
| Export nothing and patch every caller, as GOTCHA does | Changes every MPI program, and loses callers that use `dlsym`, such as Julia's |
| Clear them in `__gmon_start__` (chosen) | Relies on the C library's start-up code, so the constructor does it too |

Only the first and the last were built. Every object calls `__gmon_start__`, if it exists, after it is
relocated and before its constructors. `dlopen` cannot be used there, since it would run other objects'
constructors early. So we read the hash tables ourselves, which also took `libdl` out.

Listing what we do showed one more fault of this kind. Under Python, one module may use MPI and another
MUMPS's serial stand-in, each privately. In a test of ours, the wrappers sent both to whichever was loaded first. The stand-in's users
are now bound straight to it.

**What is left.** `dlsym(RTLD_DEFAULT, "MPI_Init")` still finds the wrapper. The call then returns an error, and no longer
ends the process. A hidden symbol version would hide it from `dlsym`, but also from any MPI with versions of its own.

## Older C libraries

`.symver` for each symbol fails on glibc before 2.30, which stops at `libc.so.6` if that is named and lacks a
symbol that lay in `libpthread` then. So the libraries are linked with empty ones of those two names. `stat` became a
system call, and `sscanf` and `atoi` went, since glibc 2.38 renames them. A build from glibc 2.36 now records on 2.17,
and a program of musl starts. The linker no longer finds a missing symbol for us, so every test that preloads does.

## Coroutines

Under `ulimit -s unlimited`, `pthread_getattr_np` says that the stack reaches down to the heap. A rule of
distance would have served nearly always, but Charm++ puts its threads' stacks in the largest gap. `msync` with
`MS_ASYNC` does nothing, and fails if a range has a hole. It is asked when a call is deeper than any before, and is the
only system call while recording.

## Calls that never return

Only the outermost MPI call is timed. After an error handler threw, every deeper call looked nested.

| Option | Against |
|---|---|
| A destructor | Brings the C++ run-time library along |
| Nested means called from MPI's own library | Open MPI's ROMIO is a plug-in, and makes 72 kinds of MPI call |
| Check that the outer wrapper's return address is still on the stack | A large array that is never written leaves it there |
| That, and a personality routine of our own (chosen) | The array still hides a `longjmp`, until a call is as shallow as the failed one |

## Booking

- **`MPI_Pcontrol`.** A call that switches profiling off, or on again, ends no step, and any other does. Profiling starts
  on, so a first `MPI_Pcontrol(1)` is a mark. If it stays the only one, the run turns to the clock.
- **Other tools.** Ours come first in `LD_PRELOAD`, also where the command sets it. A script can still put Darshan
  before us, so the `PMPI_` names are wrapped too. Darshan wrote its log, and we our trace, in all three arrangements.
- **`MPI_Win_sync`** is a poll, but programs also put one on each side of their work. So the time between two can be a nap only if
  they are the same instruction. Other one-sided calls may block, so they cannot be skipped as polls are; gaps under a
  microsecond between them are waiting.
- **Regions.** Any share of 256 that waits may take is too much for some program. A process now has 512, and a block keeps the largest 256.

## Real test suites

Each ran without Laggard and under `laggard run`.

| Suite | MPI | Tests | Differences |
|---|---|---|---|
| mpi4py 3.1.4, without spawning | Open MPI 4.1 | 1,362 | None |
| mpi4py 4.1.2 | MPICH 5.0 | 2,127 | None |
| mpi4py 4.1.2 | Open MPI 5 | 2,127 | None |
| MPICH 4.0.2's, in C, C++ and Fortran, up to four ranks | MPICH 4.0.2 | 818 | None |

Of MPICH's, about 50 do not report success, with or without us. Two of those kill a rank on purpose, and end with status 1 or 9 by chance either
way. Another 37 took too long untraced on our few cores, and were not compared. Five differed at first because we ran them side by side, and
they share a file's name.

## What a call costs

Nanoseconds from `bench_mpi_calls`. On a shared virtual machine the same build takes 45 or 80, as the core's other
thread comes and goes, which hid a difference of 4%. Running the builds at once on one core, each by its own processor time,
shows it. These are from such runs in the faster state.

| | One path | 20 frames deeper | 64 paths in turn | 8 at random | An empty poll |
|---|---|---|---|---|---|
| 3bb600d | 45.6 | 85 | 53 | 54.5 | 5.0 |
| With the checks above | 47.8 | 87 | 52 | 55 | 5.2 |
| One call for clock and region, `book` inline, addresses compared without a branch | 46.1 | 81 | 48 | 51 | 5.0 |

Link-time optimisation gained nothing that we could measure.

**Cold calls miss the 10 µs.** After 20 ms of writing through 64 MB, a call that also publishes a tick takes 8 to 9 µs in the
median and 15 to 26 at the 99th percentile, on a busy machine, as at 3bb600d. On a second virtual machine the medians were 12 to 17 µs before
and 12 to 16 now. Without publishing it takes 7 where it took 9. The call touches some 25 pages, and we take the walks of nested page tables to be
the cost. We guessed that asking for them all at once would halve it. It gained 10 to 15%, cost 3% of every warm call, and left the 99th
percentile where it was, so it is in `experiments/recorder`. Fewer pages would need one layout for both libraries and the ring.
