# The figures of release 1.1, and the runs behind those of 1.2

[docs/performance.md](../docs/performance.md) has today's figures. This entry has the single runs behind them, and then all that
release 1.1 (3bb600d) measured, with its loads and repeats.

## The runs of 1.2

On one idle virtual machine with 32 AMD EPYC cores, 3bb600d ran first and 36590f1 three times after it. The machine's speed drifts, so the
older build's one run is no proof of a gain: its page below has 126 to 128 s, and 0.9 s for `report`.

| Twelve hours of 32,768 ranks | 3bb600d | 36590f1 |
|---|---|---|
| The whole run, verified, s | 146 | 132, 123, 141 |
| Bytes | 326,921,614 | 326,922,876, then 326,922,875 twice |
| The slowest 1% of saves, s | 0.48 | 0.42, 0.40, 0.61 |
| `report` on 8 cores, s | 1.22 | **2.23, 1.97, 2.28** |
| Its peak, MB | 583 | **1,007, 1,011, 1,008** |
| `stragglers`, s | 1.23 | **1.51, 1.45, 1.64** |
| The viewer's first picture, s | 0.56 | 0.48, 0.44, 0.46 |
| The viewer's peak, MB | 658 | **1,086, 1,083, 1,084** |
| The same with twelve clients | 757 | **1,246, 1,232, 1,171** |
| `report` on a trace of Gerris with a moving front, s | 0.30 to 0.33 | 0.08 to 0.11 |

In the third run the machine's cores waited 235 s in all for their host, against 3 and 7 s in the others, and 44 s for 3bb600d.

Ten runs of `one_host.sh` shared the machine, on three cores each:

| Modelled loss, with a barrier every 200 ms | 3bb600d | 36590f1 |
|---|---|---|
| Steps | 3.52, 3.25% | 0.15, 0.16, 0.15% |
| Ticks | 1.18, 1.27% | 0.28, 0.25, 0.25% |

A small run's block is saved later than in 1.1: after 0.15 s, not 0.08. At 32,768 ranks it is 0.19 s, not 0.24.

The median whole run took 980 processor seconds in its 64 agents, 1,526 in its 16 aggregators and 15 in its three stores.

A second idle machine then ran c420825, which takes a field away with vectors. There `report` took 1.86 s, and at worst 1.88, with the same memory. We do
not know how much of that is the machine. The page's queries are from this run.

| Slowdown with no spare core, c420825 | Rounds, in % |
|---|---|
| `packed.c` for 15 s, in pairs | +1.72, +1.05, -1.33, +0.38, -0.90, +1.01 |
| LAMMPS for 30 to 36 s, in turns | +2.52, +2.32, +2.33, +1.75, +2.00, +0.98 |

The untraced runs of `packed.c` differ by 2% among themselves, so six pairs cannot show 0.5%. Its 18 steps also end before the first block. Release 1.1
slowed LAMMPS by 2.9% in turns, but over 5 s and on another day. Neither figure is of the minute that the target names.

A begin/end pair took 28.0, 22.8 and 23.4 ns, in turn with 3bb600d's 23.7, 26.5 and 29.4. Those runs were cut short before the table of slowest calls.

With another seed than 1.1's, `causes_bench` prices 95.5% of causes under synthetic noise, for 96.9%, and 86 to 90% under measured noise, for 91 to 96%.
A seed moves these by up to five points, but all five fell.

Nobody has measured again the browser's times, the other interfaces, the codec's speed, the other programs' slowdown, the times of failures at full size, or
a million ranks. So these are only below, with the targets that they missed. The disturbance with a viewer open, or on 1,000 hosts, has never been measured.

## Release 1.1

Timings come from an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GB, under
Debian 12 and a release build by g++ 12. Its host has other tenants. All roles share that one machine
and talk over loopback with TLS. Simulated runs use the `tidewater` pattern with 40 regions, and
`--verify` checks every value and list against the input. An aggregator's or store's memory is the
private resident memory of the largest such process. [Targets missed](#targets-missed) comes last.

### Size

    bench/sizes.py --wait-regions 32-36 WORKLOAD.npy...

These are bytes a step of the whole file at default settings, with the exact lists and both bounds. The
peers' figures come from [a separate comparison](starting-point.md), not from this command.
The peers hold only the 2% bound and store no lists. A gigabyte over twelve hours is 23,148 bytes a step.

| Measured timings | Ranks x regions | Laggard | Best peer | Peer / Laggard |
|---|---|---|---|---|
| MITgcm, an ocean with sea ice, on 51 machines | 357 x 30 | 1,680 | 763 (zstd) | 0.45 |
| AMReX, adaptive-mesh advection, on 51 machines | 357 x 55 | 2,813 | 387 (zstd) | 0.14 |
| Kernels of a p4est solver | 2,048 x 17 | 2,365 | 2,875 (SZ3) | 1.22 |
| That whole solver | 16 x 31 | 814 | 75 (zstd) | 0.09 |
| LAMMPS | 16 x 6 | 215 | 13 (zstd) | 0.06 |

With few ranks, most of a trace is the exact lists, whose size hardly grows with the ranks. Without
them, MITgcm takes 611 bytes a step and AMReX 985. The best peer that is held to both bounds takes 1,633
and 2,733, which is 2.7 and 2.8 times as much.

The synthetic workloads have 32,768 ranks, 40 regions and 128 steps, and `simulate` has the same models.
Their waits follow from their neighbours' work, which the codec [predicts](../docs/spec/codec.md). That nearly halves
`tidewater`, and saves under 1% on the measured runs.

| Synthetic workload | Laggard | Best peer | Peer / Laggard |
|---|---|---|---|
| `tidewater` | 6,494 | 43,051 (SZ3) | 6.6 |
| `quiet` | 2,171 | 20,043 (zstd) | 9.2 |
| `knapsack` | 10,613 | 65,744 (SZ3) | 6.2 |
| `hotspots` | 2,025 | 9,653 (SZ3) | 4.8 |
| `noisy` | 28,881 | 68,474 (SZ3) | 2.4 |
| `tidewater` with [four irregular neighbours](../experiments/workloads/README.md) | 8,389 | | |
| `tidewater` with neighbours in three dimensions | 11,188 | | |
| `incompressible` | 802,013 | | |

#### Over budget

    bench/over_budget.py build/laggard WORKLOAD.npy --wait-regions LIST [--bytes-a-step N]

This plays 128 steps as if they began a run of twelve hours, by default with a budget of 1 GB. Their
*allowance* is their share of the 90% of the budget that is paced. A run's last block may also take the
reserve, so a short run can spend up to 111% of its allowance. The measured runs are stretched to 32,768
ranks by laying copies side by side, each shifted in time and up to 5% faster. The error is the root mean
square over single steps' values, as a share of the step's maximum. No run had a gap, and each kept the 2% bound.

| Workload | Allowance spent | Windows | Loosest region's bound | Regions that keep 10% | Error |
|---|---|---|---|---|---|
| MITgcm, stretched; 1.9 GB at full detail | 109% | 71 | 50% | 38% | 0.93% |
| AMReX, stretched | 109% | 128 | 25% | 20% | 0.27% |
| `noisy` | 110% | 99 | 12.5% | 84% | 0.67% |
| `incompressible` | 111% | 4 | None | 50% | 28% |
| MITgcm's 357 ranks in 1,260 bytes a step: the lists and 0.13 bits a value | 109% | 36 | None | 22% | 1.4% |
| The same in 174 bytes a step: 0.13 bits in all, and no steps' lists | 97% | 8 | 30% | 32% | 1.7% |

Over 2,048 steps of MITgcm stretched to 4,096 ranks, with about half the budget that it needs, the first three blocks were
coded two or three times and the others once. On a busy machine that run took 1.4 to 1.5 times the processor time of one at full
detail.

### Disturbance

    bench/recorder/lammps.py --rounds 12 --steps 300 --spare-cores 4    # and each with 0
    bench/recorder/turns.py --rounds 9 --spare-cores 4 --mark ^step -- build/busy_ranks work 50 60 0 arrivals
    bench/recorder/turns.py --rounds 18 --spare-cores 4 --mark "Loop time" -- mpirun ... \
        lmp -in bench/recorder/liquid.lammps -log none -var ranks 28 -var early 400 -var steps 1600

There are two methods. In *pairs*, untraced and traced runs alternate. In *turns*, both are started together with their ranks
bound to the same cores, and they take turns to run for a tenth of a second each. That cancels the machine's drift, but leaves out the first step, and the tracer does its periodic work
twice as often for each second counted. Brackets hold 95% intervals. Without spare cores, three stores, two
aggregators and the agent have no cores but the application's, which is the worst placement.

In the fixed-work program, each rank works in 40 marked regions and spins at a barrier every 100 ms. LAMMPS is unmodified
and traced with default flags. It has 4,000 atoms on each rank and steps of 3 ms.

| Slowdown | Method, rounds | 28 ranks and 4 spare cores | 32 ranks and none |
|---|---|---|---|
| Fixed work, for 5 s | Turns, 9 | -0.04% (-0.25 to +0.14) | +0.01% (-0.84 to +0.78) |
| LAMMPS, its first 0.9 s | Pairs, 12 | +16 ms (-3 to +35) | +106 ms (92 to 119) |
| LAMMPS, the next 0.9 s | Pairs, 12 | +0.8% (-0.2 to +1.8) | **+2.7%** (1.7 to 3.7) |
| LAMMPS, 5 s after its first 1.2 s | Turns, 18 | **+0.62%** (0.31 to 0.93) | **+2.9%** (2.5 to 3.2) |
| The worst of those 18 rounds | | +2.3% | +3.8% |
| The whole command, which also writes the trace and the answer | Pairs, 12 | +0.60 s (0.54 to 0.66) | +0.72 s (0.60 to 0.84) |

With short steps and no spare core, all of the tracer's processor time is added to the run. So leave it a
core, or [a spare host](../docs/running.md).

These programs ran for about 5 s on four of eight cores, GROMACS on six, in eight rounds of turns. The machine's other cores
were lightly loaded, and busy during GROMACS's last rounds.

| Program | Slowdown |
|---|---|
| LAMMPS, the slab | +0.6% (0.2 to 1.0) |
| GROMACS | +0.4% (+0.1 to +0.8) |
| OpenFOAM | **+1.0%** (0.4 to 1.8) |
| PETSc | +0.1% (-1.6 to +1.5) |
| Quantum ESPRESSO | +0.9% (-0.3 to +2.2) |
| mpi4py, Python 3.11 on Open MPI 4 | +0.4% (-0.5 to +1.1) |
| mpi4py, Python 3.14 on MPICH 5 | +0.1% (-0.6 to +0.9), and **+1.2%** (-0.6 to +3.0) as a task farm |
| hpcc's RandomAccess, at 9 million calls a second, by its own timer in two sets of 20 pairs | **+5.6%** (1.8 to 9.3) and **+7.8%** (4.4 to 11.3) |

At one step a second, the recorders and the agent together take 0.033% of the processor time of a host with 32
ranks and cores, and 0.030% of one with 128 (`overhead.py --share-seconds 10`).

#### A recording call

    build/recorder_calls

A begin/end pair takes 22.9 ns, which is 1.03 times two bare clock reads. The table gives nanoseconds, with one
more clock read included. It has the worst figure of three runs, each of five million calls.

| | Median | 99.9% | 99.99% | Longest | Over 10 µs, in each second |
|---|---|---|---|---|---|
| An empty loop | 30 | 220 | 281 | 231,281 | 468 |
| Begin and end | 51 | 301 | 851 | 4,062,604 | 479 |
| End of step | 451 | 952 | 37,470 | 4,045,032 | 414 |
| End of step, ring full | 60 | 150 | 641 | 153,646 | 406 |

The machine interrupts the empty loop for over 10 µs as often as it does the calls. The first call after a long
region also publishes that region's time, with cold caches:

| After a region of | Calls | Median in each run | Longest in each run |
|---|---|---|---|
| 20 ms | 3 x 200 | 5.4 to 6.3 µs | 8.9, 9.6 and 53 µs |
| 1 s | 3 x 10 | 6.5 to 6.8 µs | 7.6 to 9.6 µs |
| An hour, by `build/long_region` | One in each of 40 processes | 7.4 µs | 13.8 µs; the next is 9.7 |

The machine's other cores were busy during these.

Timing an MPI call adds 43 to 100 ns to it, and 1 to 4 ns to a poll that finds nothing. That is the thread's
processor time on a busy machine, from `build/bench_mpi_calls` run bare and then under `laggard run --mpi`.

### The whole run

    bench/whole_run.py --keep whole.lag -- --ranks 32768 --steps 43200 --seed 990155 --verify

Twelve hours of 32,768 ranks, played as fast as the cluster takes rows, took **126, 128 and 128 s** in three runs, and
**327 MB**, with one-step windows, default bounds and no gap. That includes verifying all 56.6 billion values and
1.8 million exact lists. In each run, 99% of the 675 blocks were saved within 0.44 s of their last row, and all within 0.58 s.
The table is of the median run.

| Role | Processes | Processor seconds | MB in each quarter of the run | Most descriptors |
|---|---|---|---|---|
| Agent | 64 | 916 | 11, 11, 11, 11 | 14 |
| Aggregator | 16 | 1,501 | 202, 204, 205, 209 | 54 |
| Store | 3 | 14 | 13, 17, 17, 17 | 41 |
| Simulated processes and the verifier | 10 | 1,134 | 1,880, 1,925, 1,959, 1,996 | 171 |

#### Long and wide inputs

    build/laggard replay TIMINGS.npy --out run.lag [--aggregator-count 1]

These are of log-normal timings, on a machine that was busy with other work.

| Input | Figure |
|---|---|
| A million steps of 4 ranks and 8 regions | 33 and 36 s in two runs, and 32 s of processor time |
| 192 steps of 8,192 ranks and 256 regions | One aggregator takes 1,103 MB, or 1,421 MB with `--tile-ranks 2048` |

### Queries

    bench/queries.py build/laggard whole.lag --cores 8 --repeats 1 --crowd-seconds 8

These are milliseconds with 8 cores, and the file in the page cache. The command ran on each of the three whole runs' traces, and asked for the
same steps and ranks each time. Each cell has the median and the worst. The viewer's times are those of its server alone, and its first picture
and report include starting it. For one process, it shows one region or total work, while the other two give all 40 regions.

| Query | Command line | Viewer | Python | Target |
|---|---|---|---|---|
| `report` | 899, 927 | 1,207, 1,463 | 890, 901 | 2,000 |
| The first picture | | 464, 549 | | 2,000 |
| `stragglers` | 1,050, 1,053 | 948, 1,095 | 1,175, 1,200 | 2,000 |
| A pan or zoom, 12 at random in each process | | 23, 63 | | 300 |
| One window's full grid | 85, 92 | 37, 40 | 65, 67 | 300 |
| One process over the whole run | 1,477, 1,477 | 922, 1,111 | 1,468, 1,473 | 3,000 |
| The same for a wait, which costs most to decode | | 2,008, 2,312 | | 3,000 |
| Peak memory, MB | 582 | 661 | 675 | 1,000 |

With twelve clients at once, the viewer took up to 846 MB on those traces, and 829 MB on 32,768 ranks of 256 regions.

#### In a browser

    bench/viewer.py build/laggard TRACE.lag --cores 0-7 --moves 40 --regions 1

These are milliseconds from the user's action to the picture in Chromium. Two figures are the median and the worst. The first three traces
have the worse figures of two sessions. `build/random_trace` wrote all but the first. The last had one session, while other cores were busy.

| | Twelve hours of 32,768 ranks | A million steps, 4 ranks, 8 regions | The same, 40 regions | 128 steps, 32,768 ranks, 256 regions |
|---|---|---|---|---|
| From the start to the first picture | 521, 561 | 453, 479 | 503, 666 | 292, 381 |
| From the start to the report's answer | 1,329 | 3,253 | 5,486 | 1,898 |
| A jump to a random view, drawn | 81, 127 | 59, 78 | 73, 97 | 115, 139 |
| The same, refined | 191, 1,592 | 93, 110 | 106, 126 | 148, 176 |
| A pan across half the run | 92, 95 | 76, 91 | 78, 109 | 122, 123 |
| One process against its peers, whole run | 873, 2,775 | 77, 175 | 92, 176 | 290, 305 |
| The server's peak memory, MiB | 634 | 586 | 804 | 656 |

#### Every interface

    build/random_trace STEPS RANKS REGIONS t.lag
    bench/interfaces.py build/laggard t.lag

These are processor seconds and peak MB, from one run on a busy machine. Readers spread them over up to 12 cores. Exports,
arrays and imports take 34 to 40 million values. On 200 steps of 64 ranks, nothing takes over 0.5 s or 70 MB.

| | 128 steps, 32,768 ranks, 256 regions | A million steps, 16 ranks, 8 regions |
|---|---|---|
| `info` | 0.01, 13 | 0.2, 126 |
| `windows --json` | 0.01, 13 | 3.0, 174 |
| `slowest --total --json` | 0.05, 20 | 5.1, 176 |
| `verify --decode` | 5.7, 132 | 11, 131 |
| One rank's export of one region | 0.1, 42 | 7.2, 155 |
| `.npy` to a file; to a pipe | 3.5, 360; 3.7, 567 | 3.1, 130; 2.6, 385 |
| CSV to a pipe | 4.4, 391 | 4.6, 466 |
| JSON Lines to a pipe | 6.0, 401 | 5.5, 601 |
| `replay` of that `.npy`; of that CSV, at a load of 80 | 25, 257; 33, 803 | 28, 158; 37, 994 |
| Python's `windows()` | 0.3, 68 | 1.2, 295 |
| `values()` | 3.0, 611 | 4.5, 461 |
| `summary(total=True)` | 0.4, 74 | 5.6, 255 |
| `report` | 7.7, 664 | 12, 554 |
| `stragglers` | 0.1, 20 | 24, 268 |

### Finding causes

    build/causes_bench --seed 700000 --runs 500 [--noise TIMINGS.npy --noise-column C]

This plants causes of imbalance that cost at least 3% in simulated runs, and counts those that `report` names. Some runs have
nothing planted, and should get no blame. Another set of seeds moves these shares by up to five points.

| Noise | Causes | Named | Also priced within 20% | Runs blamed with nothing planted | Of those, rightly |
|---|---|---|---|---|---|
| Synthetic | 653 | 98.6% | 96.9% | 0 of 129 | |
| Synthetic, with `--window-steps 4` | 654 | 98.5% | 96.3% | 0 of 129 | |
| Synthetic, in 100 runs of 32,768 ranks | 126 | 98.4% | 98.4% | 0 of 24 | |
| From MITgcm, column 22 | 407 | 97.3% | 95.6% | 1 of 130 | 1 |
| From AMReX, column 47 | 386 | 94.3% | 92.7% | 0 of 130 | |
| From LAMMPS, column 0 | 535 | 92.3% | 91.0% | 1 of 130 | 1 |
| From the p4est solver, column 5 | 399 | 95.2% | 92.0% | 3 of 130 | 1 |

Measured noise has slow spells of its own. Blame is right if giving those ranks their peers' noise saves what the report said, within 20%.
In the other two runs it saves more.

    bench/predictions.py

This makes three real fixes, and compares the time saved with the report's prediction. It ran eight times on four cores, while the machine's
other cores were busy.

| Fix | Within 20% | The prediction's error |
|---|---|---|
| LAMMPS's `fix balance` | 7 of 8 | -16 to +18%, and +38% |
| A core shared with a busy loop | 7 of 8 | -17 to +16%, and -35% |
| `eddy --repartition` | 7 of 8 | -12 to +11%. One fixed run saved nothing |

### Finding stalls

    bench/planted_stalls.py build/laggard TIMINGS.npy

This plants threefold stalls in measured timings, each at least 1.5 times that process's largest other
value, and counts those that `stragglers` lists. At most a quarter of the ranks stall together. The seeds were 71 and 72.

| Timings | Listed |
|---|---|
| An ocean solver on p4est, 16 ranks | 541 of 541 |
| LAMMPS, 16 ranks | 117 of 117 |
| MITgcm, 357 ranks | 598 of 600 |
| AMReX, 357 ranks | 592 of 600 |
| Kernels of microseconds, 2,048 ranks | 586 of 600 |

When up to 11 of LAMMPS's 16 ranks stall in one step, 291 of 314 are listed, over five seeds.

### The codec on one core

    taskset -c 3 build/codec_bench TIMINGS.npy --wait-regions LIST

Speeds are in millions of values a second, as the range of three runs. Laggard's encoding includes decoding
again to check the bounds. The peers hold only the 2% bound, and store no lists.

| Input | Coder | Bytes a step | Encode | Decode |
|---|---|---|---|---|
| `tidewater` | Laggard | 6,477 | 113 to 116 | 365 to 370 |
| | Laggard without the lists | 5,121 | 151 to 154 | The same |
| | ZFP | 342,119 | 94 to 95 | 145 to 147 |
| | Quantised, then zstd -9 | 83,740 | 79 to 81 | 1,310 to 1,353 |
| MITgcm | Laggard | 1,673 | 58 | 217 to 219 |
| | Laggard without the lists | 611 | 134 to 136 | The same |
| | ZFP | 2,715 | 117 | 160 |
| | Quantised, then zstd -9 | 972 | 72 to 73 | 1,377 to 1,469 |
| AMReX | Laggard | 2,806 | 44 to 45 | 209 to 214 |
| | Laggard without the lists | 985 | 124 to 128 | The same |
| | ZFP | 2,354 | 180 to 182 | 241 to 253 |
| | Quantised, then zstd -9 | 575 | 98 to 99 | 1,705 to 1,891 |

The measured runs were repeated to 24 blocks. A lightly loaded machine with AVX-512 timed Laggard beside SZ3 3.3.2, built with
`-O3 -march=native`, on blocks of floats in its smallest layout and into memory that was ready. These are the
medians of eleven alternating rounds, without the lists. With AVX-512 the worst round's ratios were 2.0 and 1.25.

| Encode / decode | MITgcm | Times SZ3 | AMReX | Times SZ3 |
|---|---|---|---|---|
| Laggard | 177 / 304 | 3.2 / 2.0 | 124 / 221 | 2.5 / 1.6 |
| With AVX2 alone | 144 / 240 | 2.6 / 1.6 | 87 / 134 | **1.8 / 1.0** |
| SZ3 | 56 / 152 | | 50 / 139 | |

### Scaling

    bench/scaling.py 1024 4096 32768 > bench/scaling.jsonl
    bench/plot_scaling.py bench/scaling.jsonl docs/scaling.png

The tree has an aggregator of four threads for every 4,096 ranks, so each tile has a core. Tiles have 1,024 ranks, and 2,048
from 32,768 up. Beside it, one such
aggregator gathers everything. Times run from a block's last row to its being saved, and are the median and
the slowest of three blocks. They include up to 0.1 s of waiting for the agent's next look at its rings. The
root also codes up to four tiles of its own. Here, 32 times the ranks take 3.1 times as long.

| Ranks | Seconds | Root, MB | Root, processor s a block | Block, MB | One aggregator: seconds, MB |
|---|---|---|---|---|---|
| 1,024 | 0.08, 0.09 | 43 | 0.13 | 0.10 | The same |
| 4,096 | 0.08, 0.09 | 150 | 0.33 | 0.15 | The same |
| 32,768 | 0.24, 0.26 | 134 | 0.30 | 0.44 | 0.40, 555 |

### Real machines

These were virtual machines, whose network runs through tunnels on their own cores. Their processors differ in speed by up to
two times. Hosts ran `simulate --rank-range` from a common `--start-at`, and `bench/save_times.py` read the aggregators' logs.
Readers' histories were checked against [every promise that a reader can see](../docs/spec/promises.md#on-your-own-machines), and traces against
the pattern.

#### Aggregators on machines of their own

Each host had 16,384 ranks at two steps a second, and there was an aggregator of four cores for each host. Times run from a block's last row to
its being saved, over four blocks. The first is the slowest. No size had a failover; these runs had no readers.

| Ranks | Aggregators | Seconds: median, slowest | Block, MB |
|---|---|---|---|
| 32,768 | 2, on each of four pairs of machines | 0.31, 0.54 | 0.4 |
| 1,048,576 | 64 | 0.86, 1.37 | 6.2 |

[The journal](real-machines.md#where-a-blocks-time-goes) has each stage's share.

#### A million ranks on 1,000 machines

1,048,576 ranks made 456 steps at one a second, on 900 hosts that differed in size by up to three times. There were 96 aggregators,
three stores and a machine with two readers; all but that one had one core. The trace took 41 MB. There was no gap or breach, and
all 19 billion values were within their bounds. Kills and pauses came 0.5 s before a block's last row, and no killed role came back.

| Fault | Last row to saved |
|---|---|
| None | 1.6 and 0.9 s |
| An aggregator killed | 1.1 s |
| The root paused for 20 s | 4.3 s |
| A store killed, and its machine then destroyed | 1.0 s |
| Eight aggregators killed at once, the root among them | 3.5 s |
| 30 hosts cut off for about 40 s, across the run's end | 20 s, which was before the healing had reached all machines |

#### The slowest saves

32,768 ranks on eight uneven hosts made ten steps a second, into eight aggregators of two cores, with two readers. Of 201 blocks, the median
was saved 0.31 s after its last row, 99% within 0.36 s, and all within 0.38 s. Tiles had 1,024 ranks.

#### Hosts destroyed under `run`

`laggard run` traced 32,768 `hotspots` ranks at four steps a second, for 1,100 steps, on 23 virtual
machines of two cores: 16 with ranks, six spare, and one for `run` and two readers. The six spare machines
were destroyed one after another, 32 s apart, and then two machines with ranks were cut off for 20 s. There was no gap, breach or wrong value. From a block's last row to a
reader took 0.7 s in the median and 17 s at most.

### In real time

    bench/whole_run.py -- --ranks 32768 --hosts 1024 --steps 136 --steps-per-second 1 --verify

These are five aggregators and three stores together, in one run each. Other work kept the machine's load near 70.
The whole run includes two blocks' coding, and the hosts' first connections.

| Hosts | Slowest save | Cores between blocks | Cores over the whole run |
|---|---|---|---|
| 256 | 0.37 s | 0.05 | 0.10 |
| 1,024 | 0.63 s | 0.09 | 0.21 |

Between blocks, a store wakes 0.2 times a second, an aggregator 2 to 3 times and the root 4 times. That is the kernel's count over 30 s, for
roles that were started by hand, with 4,096 ranks on one host at a step a second. Under `run` they also answer the supervisors.

### Failures

    sudo tests/faults/run.py --full-size

The run has 32,768 ranks at one step a second, with each role in a network namespace of its own. It had 24 cores, and
shared them with other work at a load of 30 to 160. Each single fault comes 0.5 s before a block's last row, and is timed
in seconds until a reader has that block. Only the outages longer than the rings cost any window.

| | Killed | Paused or cut off |
|---|---|---|
| The root | 1.0 | 3.0 and 3.7 |
| An inner aggregator or a leaf | 0.7 to 1.2 | 1.9 to 2.3 |
| Either, on links of 100 Mbit/s | 4.0 and 4.8 | 4.6 to **5.3**, and 4.5 on an idle machine, with those faults put into `full_slow_links` |
| A store | 1.1 | 1.0 and 1.1 |
| An agent, after healing | 1.7 | 1.6 and 3.1 |

With tiles of 1,024 ranks, saving resumed 1.3 to 1.5 s after five minutes without aggregators or two stores, and 1.6 to 5.9 s
after outages longer than the rings. With such tiles and no fault, 131,072 ranks, 1,250 agents and 17 aggregators on four cores had
[no failover](load-or-failure.md), and saved each of two blocks within 3.9 s.

`bench/slowest_saves.py --blocks 14 --steps-per-second 10 --readers 10 --other-runs 3 --fail` pauses nodes in
turn while readers and other runs use the stores. Its median save took 0.41 s and its slowest 1.7 s.

### Targets missed

| Target | Measured | Why |
|---|---|---|
| A slowdown under 0.3% with spare cores and under 1% with none, on LAMMPS | 0.62%, with an interval from 0.31 to 0.93, and 2.7 to 2.9% | [The roles take about 10 ms a second on eight ranks](disturbance.md), mostly in cold wake-ups. With spare cores, the calls and samples alone take about 0.3%. |
| Under 1% on each real program | 1.0% on OpenFOAM and 1.2% on the task farm, and most intervals pass 1% | Eight rounds leave them up to 4% wide, and the sampling of a run's first seconds is included. |
| Under 5% on hpcc's RandomAccess | 5.6% and 7.8% | It polls between single updates, which take 110 ns each. |
| No recording call over 10 µs | 13.8 µs in one of 40 calls after an hour, and milliseconds when the machine interrupts | The first call after a long region has cold caches. |
| A busy loop on one rank's core reported in 10 runs of 10 | 7 for a task farm | In the other three it shared the core of the napping master, and [the run lost no time](naming-code.md#a-lost-core-and-a-stop). |
| A balance within 0.05 of GROMACS's own | 0.02 to 0.12 lower in eleven runs, and within 0.05 in seven | [GROMACS's figure seems to rest on a few of its steps](naming-code.md). In the one run that we examined, its timers for all steps give 0.66 for our 0.65. |
| Every reader's memory bounded | `report` takes 720 MB on a million steps of 4 ranks and 40 regions | It holds every step's loads, and at least 16 whole windows, so it grows with very long or very wide runs. The viewer runs it too. |
| Twelve hours of measured timings in 1 GB at full detail | About 2 GB | Their noise is as large as the bounds. |
| 510 and 800 bytes a step without the lists, on MITgcm and AMReX | 611 and 985 | [No model that we tried](codec-noise.md) comes near at this speed. |
| 9,000 bytes a step with neighbours in three dimensions | 11,188; 11,763 on a periodic grid, and 16,309 with 26 neighbours | A leaf does not know [the work in other tiles](codec-partners.md). |
| 2,200 bytes a step on the p4est kernels | 2,365 | Two regions are pure noise, and the lists take the rest. |
| With AVX2 alone, twice SZ3's speed to encode measured runs and 1.2 times to decode; four times both ways | 1.8 and 1.0 times on AMReX; at best 3.2 and 2.0 times | [No one stage takes over a sixth of the time](codec-speed.md). |
| The whole run, verified, in 110 s | 126 to 128 s | [Nine cores in ten are busy, and each block waits for its slowest tile](pipeline-speed.md). |
| 99% of planted stalls | [98.7% in AMReX's timings, 97.7% in the kernels', and 93% when most of LAMMPS's ranks stall together](#finding-stalls) | The first two hold hundreds of real spikes a step, which fill a block's room for stalls. In the last, few peers are left to compare with. |
| 95% of causes named and priced, and no blame without a cause | [91 to 93%](#finding-causes) under three of four measured noises. Those four drew blame in 5 of 520 runs | Among a few ranks, a weak cause cannot be told from a long spell of noise. The blamed ranks were slow in the noise itself. |
| From 32,768 to a million ranks in twice the time | 2.7 times | [The last row and each of three tasks wait for the slowest of 64 machines](real-machines.md#where-a-blocks-time-goes), though the mean leaf is no slower. The larger record adds 0.1 s. |
| Saving resumes within 5 s | 5.3 s for two of four pauses and cuts at 100 Mbit/s, at a load of 144 on 24 cores; 5.1 to 7.6 s with 55 spinning processes on eight shared cores | A pause takes 1.5 s to notice, and two tiles then take 2.5 s on one link. Starved cores took 1.1 to 3 s to code the block. |
