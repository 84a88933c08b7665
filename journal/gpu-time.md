# Where a GPU's time should come from

**This is not decided, because nothing here has run on a GPU.** We asked for an H200 ten times, and none was to be had. The measurement is ready in
[experiments/gpu](../experiments/gpu/README.md), and this page fixes beforehand which figures will decide.

## The problem

Laggard sees that a rank is in a GPU's driver, but not what the GPU does meanwhile. So no kernel has a name, and a collective kernel that spins looks like work
([knowing-libraries](knowing-libraries.md)).

## The options

| Source | Gives | What we fear, and have not measured |
|---|---|---|
| CUPTI, with a record for each kernel | Every kernel's start and end | Its cost on short kernels, late records, and a conflict with the program's own profiler |
| CUPTI, with a record for each graph | The same, outside graphs | It hides a collective inside a graph |
| A hook on the driver | Events where work can turn into waiting, and one timed launch for each 4 ms | It misses launches and collectives inside graphs, and its events lengthen the short kernels that they time |

The hook wraps the driver and not the runtime, because `nvcc` links the runtime statically by default.

## What will decide

A source must cost under 1% on a stencil, on 5 µs kernels, on CUDA graphs and on a transformer's training step, and under 0.3% on the first and the last. A launch or a sync
must gain less than 10 µs. A fork, an early exit and the program's own profiler must work as before. If CUPTI passes, it wins, since it is simpler and estimates nothing.
The hook must also count as many launches as CUPTI, and give each rank's work to within 2% of CUPTI's.

Three things could mislead that comparison:

- With no collective and no MPI call, the rule books a whole step as work, whatever the source. The two then agree for free, so the script also compares each kernel's time.
- CUPTI may lengthen the kernels that the hook times in the same run. So the hook also runs alone.
- Processes that share one GPU take turns on it, which would falsify each other's times. So the planted ranks are threads with tiny kernels, and their collective is a stand-in.
  Real NCCL runs only as one rank that sends to itself.

## What was checked without a GPU

- All the C++ and CUDA compiles with CUDA 13.0. The CUPTI probe and the workloads have never run, nor has most of the script.
- The hook ran over a stand-in for the driver, for 200 steps of a 1 ms kernel and a 0.5 ms collective. It counted all 400 launches, and booked 1.002 ms of work and
  0.500 ms of waiting a step. That tests its plumbing through `dlsym` only. The real runtime goes through `cuGetProcAddress`.
- The booking rule of `book.py` agreed with a count of single instants on 500 random sets of intervals, each in two orders.

CUDA 13.0's own files bear out most of the rule by which `src/paths/file_kind.cc` knows a GPU's library:

| File | Functions | Of them, those that the rule's patterns match |
|---|---|---|
| `libcudart.so.13`, which is stripped | 422 | All |
| `libnccl.so.2` | 105 | All |
| The linker's stub of the driver, with the soname `libcuda.so.1` | 637 | All. The real driver may export more |
| `libcudart_static.a`, with its local functions | 1,703 | 407 by `cuda[A-Z]*`, and 1,281 by `libcudart_static_*` |

Two guesses of ours were wrong. The static runtime has 15 functions that no pattern matched, and one is `__cudaLaunchKernel`. All 15 match `__cuda[A-Z]*`. And the patterns
`__cudart*` and `cudart::*` match nothing in this release. Besides, cuBLAS, cuDNN and cuFFT defined none of the rule's anchors, so they counted as the program's own code.
[Both are mended](knowing-libraries.md#a-vendors-routines).
