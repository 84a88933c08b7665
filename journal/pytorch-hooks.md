# Tracing a PyTorch job that nobody has changed

**Problem.** `laggard run -- torchrun train.py` ended with "no process recorded anything". Such a job calls no MPI, so nothing started the recorder. It may run in any
Python, and we may install nothing there.

## Getting into the process

| Option | Verdict |
|---|---|
| `run` puts a folder with a `sitecustomize.py` on `PYTHONPATH` | Written first, and dropped after reading what our own code for launchers says of Slurm. With `srun --export=ALL,PYTHONPATH=x`, the environment overrides the option, so any job could have lost its own path. A script's `PYTHONPATH=. torchrun` would have lost ours |
| The preloaded library adds an audit hook to Python | Not built. It would also work with `-I`, but such a hook can never be removed, and would run for each audited call of every Python program |
| The preloaded library changes `PYTHONPATH` inside each Python, and our `sitecustomize.py` changes it back | Chosen. No launcher sees the variable. A test finds the same `sys.path`, `PYTHONPATH` and loaded modules as untraced, with and without the user's own `sitecustomize` |

Importing torch cannot be the sign of a rank, since torchrun itself and a loader's spawned workers import it too, and the workers inherit `RANK`. Making the default process group is one, and it gives the rank under `mp.spawn` as well.

## Where to hook

We chose among these by reading PyTorch 2.10, and built only the right-hand column.

| To see | The obvious hook, and what is wrong with it | What we hook |
|---|---|---|
| Collectives | Wrapping `all_reduce` and its like. The compiler knows them by identity, and asynchronous ones wait elsewhere | `Work.wait`, named after its caller's frame |
| DDP's wait | A communication hook. A model can have only one, and it would move the reduction into Python | A callback of the autograd engine, queued as backward begins. It so runs after the graph, and just before DDP's own |
| Forward | Global module hooks take every module off its fast path. Hooks on the model are saved and copied with it | `Module.__call__`, replaced before the compiler is imported, which therefore takes ours for the original |
| Backward | Wrapping `torch.autograd.grad`, which TorchScript knows by identity | The engine's `run_backward` |
| Steps | The optimizers' global hooks. The second is not called after an exception | The wrapper that PyTorch puts around each class's `step` |

The price is a reliance on private names. So the tests compare each job's weights, and the graphs that the compiler makes, with those of an untraced run. By hand we found the same for Inductor,
compiled autograd, a compiled optimizer, tensor parallelism, `join`, a communication hook, L-BFGS and `GradScaler`. PyTorch 2.1 on Python 3.8 gave the same weights too. But there a compiled step showed
neither our optimizer region nor steps, so the clock cut that run.

## What we got wrong

- **We counted the elements of the model's input,** so that the report could tell long sequences from a slow rank. For those it did: "4.00 times the input elements, at the same 361 ns each". But for a slow loader and for
  garbage collection it then advised to "see whether that follows the hardware". What a unit of work is was our guess, so we took it out. A script can count its tokens in one line.
- **We told optimizers apart by `id`.** A freed optimizer's id can be used again on one rank and not on another, and the ranks' steps would then differ by one. They are now held by weak references.
- **A healthy run had two findings:** all ranks were slow in its first step, by 724 ms, and in its last, by 913 ms. Those were the set-up and Python unloading PyTorch. The first now has its own region, and the second has none. The report may still name the set-up of a short run.
- **Our first test of `torch.compile(DDP(model))` compiled nothing,** because the model had no code outside torch. It now checks that a graph was made.
- **The report named a "slow communication" beside the true cause** in three of the first four runs with a slow loader or long sequences. In one, the mean waits of the named ranks were 54.0 and 55.2 ms, against 54.3 for the other healthy rank. That was a fault of the analysis, and was mended there.

## With GPUs

A host queues kernels and then blocks wherever it needs a result, as in `loss.item()`. The ranks that wait for a slow one therefore spend longer in `other work`. Booked as work, that blames the victims.
Booked as waiting, a healthy job would be nearly all communication. So that time is in no region, and the report says that it does not see it. CUDA events around each phase could feed a device's own times,
but that has to run on a GPU before it ships.

## What it costs

All figures are from a busy machine, with four ranks on four cores unless it says otherwise.

| Hook | Adds, with warm caches |
|---|---|
| An outermost module | 0.9 µs |
| A nested module | 0.2 µs |
| Backward with DDP's wait | 11.5 µs |
| The optimizer, with the end of the step | 3.7 µs |
| A batch | 1.2 µs |

That makes about 25 µs for a step of the example. `bench/recorder/torch_overhead.py` measures whole steps:

| Method | Step | Result in each run |
|---|---|---|
| Hooks switched in and out, one rank with a tiny model | 5.1 to 5.4 ms | 231, 272 and 257 µs more, at the median |
| The same with four ranks and the example's model | 42 to 48 ms | 1,672 ± 651, -288 ± 739 and 137 ± 498 µs more |
| Alternating whole runs, untraced and traced | | 40.2 and 42.7 ms, 42.6 and 42.6, 39.3 and 53.8, 48.0 and 48.0 |

The first figure is ten times the sum of the parts. Cold caches and the switching itself, which makes Python forget what it has cached about each class, may both be in it. We have not told them apart.
It is 0.6% of the example's step, and passes 1% for steps under 25 ms. The other two methods were too noisy there to show 1%.

On an idle machine of 32 cores the second method gave 235, 860 and 1,235 µs of 22 to 23 ms, each with a standard error of 300 µs. Six whole runs took 22.3 to 26.7 ms a step, traced or not.
So the hooks may cost several percent of such steps, and we still have not found where.

## The package's calls

We took `ctypes` over an extension module, since one file then serves every Python, and building needs no Python headers. `PyDLL` keeps the interpreter's lock, which another thread could otherwise hold for 5 ms.
At the median of three runs a traced region takes 345, 435 and 427 ns, of which 150 is Python's own `with`. That leaves an extension little to gain.

## Workers of `multiprocessing`

A forked worker leaves by `os._exit`, and leaving a `with Pool()` block sends SIGTERM to its workers. Neither runs a handler of `exit`, so sound workers were called dead, or lost their last step.

| Option | Verdict |
|---|---|
| `multiprocessing.util.Finalize` | Not built. It runs after an exception too, and is not told the status |
| Replacing `os._exit` in a worker that records | Chosen. It finishes only for `multiprocessing`'s own call with status 0, since the program's may be a watchdog's |
| A Python handler of SIGTERM throughout a pool's worker | Not built. Python runs handlers between its instructions, so a task that hangs in C could no longer be ended |
| That handler only between two tasks | Built first. A signal that came just before the worker blocked on its queue would have left it there for ever, and its parent too |
| A handler in C, only between two tasks | Chosen. The pool's two queues tell when that is, through private names. It first lay in the recorder, whose test forbids it to touch signals, and now has a library of its own |
