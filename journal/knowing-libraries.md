# Knowing a run-time library, and saying where a GPU's time is

## The problem

Time in the C library, MPI or OpenMP counts for the function that called it, and release 1.3 knew those libraries by their files' names. Three
tests showed that a name is the wrong fact:

| Case | Release 1.3 | Now |
|---|---|---|
| Stand-ins for ROCm's libraries, under `advect` (10 ms) and `diffuse` (30 ms) | 99.6% in `hsa_signal_wait_scacquire` | 23.6% in `advect (GPU)`, 75.1% in `diffuse (GPU)` |
| GNU's OpenMP in a file called `libcraymp.so.1` | 38% in an offset of that file, 11% in `tracers` | 29.7% in `tracers`, 19.6% in its idle threads |
| Copies with Spindle's names, cut after their last segment | 1.7% in `physics`, for 23% | 25.0%, where the plain run had 24.3% |

Worse, a rank that spun in a GPU's driver was at work. Four ranks, of which three waited half of the run in a collective kernel, were "100% work", with a good balance.

## How to know a library

| Option | Verdict |
|---|---|
| More names | It mends the first two cases until the next vendor, and never the third |
| The soname alone | It survives copies, but is still a list. It stays for libraries with nothing else, such as Intel's `libimf`, and for files that cannot be read |
| One telling symbol, such as `omp_get_thread_num` or `dgemm_` | Rejected. A program's own library may define it, from a stub or a static library, and would lose all its names |
| That symbol, and half of the exported functions in its interface | Chosen |
| Versions of symbols, such as `OMP_1.0` or `GLIBC_2.2.5` | Chosen too. Static linking drops them, so only the library itself defines them |

The linker's stubs have no symbols, so a program that called `sin` often had a region `p+0x1020`. They now count for their caller.

Executables are never judged by their symbols. Everything is read through the segments, since Spindle's copies have no sections. Spindle's prefix is still
taken off a file's name, because a stripped function is named after its file and each host numbers its copies by itself.

## A vendor's routines

We had left out cuBLAS, cuDNN and cuFFT, so they counted as the program and took its functions' time. CUDA 13.0's own files showed that the rule above would not be enough:

| Files | What they export |
|---|---|
| cuBLAS, cuBLASLt, cuFFT, cuRAND, cuSOLVER, cuSPARSE and `libcudnn.so.9` | Nearly only their own interface |
| `libcudnn_graph`, `libcudnn_adv` | Mostly C++ |
| cuDNN's engines and heuristics | One or two functions each |

So these libraries are a kind of their own, which calls no code of the program's: **every frame inside such a routine is the routine's.** That covers the engines, the run-time
compilers and the inner functions of a static copy, with no list of them. It cannot hold for all of a GPU's libraries, since SYCL and OpenMP's offloading do call the program.
The parts of cuDNN also have a version of symbols that is named after them, which serves when a stack is cut short. ROCm's routines are known only by their sonames, as we had none of their files.

Read under a false file name, all 15 of those libraries in CUDA 13.0 get that kind. None has been run.

In the program's own file, `cublasSgemm_v2` is the library's only if `cublasCreate_v2` is there too. That keeps a user's `cufftOfTracers` the program's. The static runtime's
patterns now include `__cuda[A-Z]*`, which 15 of its functions need. They are matched against the symbol and not the demangled name, which had taken C++'s `cudaAdvect()` for the runtime's.

## Where a GPU's time is

Giving the driver's time to its caller, as for the C library, would restore the names and hide the GPU. So it is a part of the caller with a nature of its own, and the
report can withhold its all-clear. Spinning and sleeping in the driver are one region, because a setting of the driver chooses between them. A part that is too
small for a region goes to `other work (GPU)` and not to its caller, or a program of 300 small kernels would have no mark.

Programs with their own regions are not sampled, and most Kokkos programs are among them. For those the agent reads the process's map. At first it did so each time that the process's
age had doubled, and an independent check loaded the driver at 70% of a run, unmarked. It now looks when the age has grown by an eighth or a minute, and reads the map only if `statm` shows
that more than the heap has changed.
A loaded runtime would be a poor sign, since builds of MPI and hwloc load HIP or OpenCL on hosts with no GPU. So it takes a mapped device, or NVIDIA's driver.

Nothing here has run on a GPU, on a Cray or under the real Spindle.

## Two things that we had assumed of other tools

**Kokkos fences only for a tool that times kernels.** It also fences at each push and pop, unless the tool declines in `kokkosp_request_tool_settings`. With
Kokkos 5.3 on the serial back end, 200 regions made 400 fences before and make none now. `test_tracing_kokkos_regions_adds_no_fence` counts them with Debian's Kokkos 3.4.

**If `MPI_Finalize` and `PMPI_Finalize` are one function, no tool is there.** Darshan defines both as one. So the recording went on through its report, whose
collectives turned 50 steps into 61. The test is now whether both lie in the library that has `PMPI_Comm_rank`. With Darshan's development version of November 2026,
the trace has 50 steps. `test_a_tools_report_makes_no_steps` has a stand-in.
