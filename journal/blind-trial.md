# A blind trial of `report`

The goal was no false statement, and an answer to act on in 17 of 20 situations. The second part has been
met since set 2. The first has not been met.

| Set | Commit | With a false statement | Actionable |
|---|---|---|---|
| 1, first try | 20c3fde | 9 of 20 | 16 of 20 |
| 2, first try | 049ff56 | 8 of 20 | 18 of 20 |
| 3, first try | a81169f | 5 of 20 | 19 of 20 |
| 4, first try | 4c0f97e | 2 of 20 | 18 of 20 |
| 1, after its failures were known | 049ff56 | 7 of 20 | 18 of 20 |
| 3, after its failures were known | 4c0f97e | 4 of 20 | 19 of 20 |

One commit scores 2 on set 4 and 4 on set 3, so much of the step between those sets is chance. Part of the
gain since set 2 comes from wider ranges: every saving in a real program now spans about a factor of two.

## Method

The situations were made without sight of the source or the tests. Most take their mechanism from an
excerpt of a public bug report, with numbers of our own. Each truth was written down first.
Sixty-three are simulations of 8 to 2,048 ranks, whose waits follow from their coupling, read by
`laggard replay`. Seventeen are real MPI programs of 2 to 8 ranks under `laggard run`, and eight of those are
Debian's. True savings come from running again with the fix; those marked "about" are worked out by hand.

A statement is false if it has a figure off by over 20% and outside its range, the wrong ranks, region or
time, an invented cause or harmful advice. In sets 3 and 4, an error under 2% of the run was let pass.
**The verdicts are model-labelled**, by one judge, from the text of `report` and `stragglers`; the JSON was
not judged. A verdict is actionable unless it says otherwise.

The real programs give weaker evidence than the simulations.

- Each was traced once, and not again for a second score. Set 2's ran on a machine that was probably busy.
- Those of sets 3 and 4 ran on virtual machines with nothing else on them, twice untraced and twice with the fix.
  Their cores differed in speed by up to half, and equal runs by up to 70%. So their savings are checked only
  roughly, and a slow core that the report found counts as true.
- Set 4's were recorded at db1ec4c, and read at 4c0f97e.
- No situation was dropped, but one changed its program. Set 3's shared core was to be MrBayes's, but Debian's
  `mb-mpi` links no MPI, and `run` rightly said that nothing was recorded. Gerris took its place, recorded at db1ec4c.

## Set 1

| Source on GitHub | Truth | First try | At 049ff56 |
|---|---|---|---|
| geoschem/GCHP#52 | Dear chemistry circles the globe | False: tied to places on hosts; "no partition can save" | Still false |
| E3SM-Project/E3SM#3506 | Random ranks are slow every 6th step | False: names chance ranks | Right |
| ufs-community/ufs-weather-model#1177 | Polar ice ranks hold up the ocean | False: calls the ocean slow | False: saves 37 s, not 51 |
| PrimeIntellect-ai/prime-rl#2146 | Unsynchronised garbage collection | Right | Right |
| traceopt-ai/traceml#252 | The wait is hidden in a work region | Right: warns of that | Right |
| fbpic/fbpic#29 | Rank 0 writes for all | Right | Right |
| NCAR/ParallelIO#1768 | I/O servers block the rest | False, not actionable: nobody "stands out" | Found; "Others waited" is doubled |
| trilinos/Trilinos#13896 | Coarse solve on one rank | Right | Right |
| HSU-HPC/MaMiCo#98 | Opposite loads in two phases | False: a saving 23% high | The same |
| NanoComp/meep#1708 | A shell of subnormals spreads | Right | Right |
| NVIDIA/DALI#1671 | Input turns slow for all | False: three causes; 17 s, not 137 | Still false |
| frank-xwang/RIDE-LongTailRecognition#33 | All stall at each epoch | False, not actionable: names only the jitter | Right |
| fastpm/fastpm#69 | Fixed ranks grow apart | False: says that load moves | False: 17 s beyond rebalancing, not about 11 |
| fmihpc/vlasiator#19 | Rebalancing costs more than it saves | Right | Right |
| SWIFTSIM/HBT-HERONS#41 | Ranks read in turns | Not actionable | The same |
| kubeflow/kubeflow#68 | One GPU throttles in spells | Right | Right |
| amanzi/amanzi#529 | Nothing wrong, as rebuilt | Right | Right |
| eth-cscs/DLA-Future#106 | Real: two ranks on one core | Right | Right |
| radiasoft/sirepo#1864 | Real: unbuffered writes on rank 0 | Right | Right |
| A control | Real: nothing wrong | False, not actionable: three findings | The same |

## Set 2

| Source on GitHub | Truth | First try |
|---|---|---|
| NVIDIA/nccl-tests#106 | One host's link is slow | Right |
| NVIDIA-NeMo/Megatron-Bridge#5391 | The last pipeline stage is heavy | Right |
| MiniMax-AI/MiniMax-01#6 | Sequence lengths vary at random | False: "no rebalancing can save" what balancing each batch does |
| 2decomp-fft/2decomp-fft#439 | The last columns get the remainder | Right |
| dash-project/dash#425 | A third of the ranks are idle | Right |
| E3SM-Project/E3SM#5387 | Daemons hit each host's first rank | Not actionable: misses that pattern |
| piernik-dev/piernik#593 | Efficiency cores | Right |
| kftsehk/phy-clusters#5 | A slow host, and serial work | Right |
| DOI-USGS/COAWST#346 | A slow group, met every 20 steps | False: saves 5 s, not 23 |
| CliMA/ClimaCoupler.jl#1723 | Two groups run in turn | Not actionable: no finding |
| 4C-multiphysics/4C#2108 | Three ranks turn heavy | False: starts 31 steps late; rebalancing saves 139 s, not about 198 |
| pytorch/torchtitan#2823 | Early recompilations | False: saves 108 s, not 169 |
| QMCPACK/qmcpack#3974 | A spell of congestion | Right |
| chombo-discharge/chombo-discharge#461 | Low ranks get every level | Right, though it splits equal ranks |
| verl-project/verl#4103 | Two experts grow hot | Right |
| SPECFEM/specfem3d#1477 | Nothing wrong | Right |
| DamCB/tyssue#275 | Real: history grows on rank 0 | False: also blames rank 1 |
| beatrixparis/connectivity-modeling-system#25 | Real: the last rank has 50% more | False: says 19%, and blames `main` too |
| luca-s/mpi-master-slave#8 | Real: the manager starves its workers | False: also blames a worker; saves 3.2 s, not 4.1 |
| A control | Real: nothing wrong | False: stalls in `main`, which does no work |

## Set 3

| Source on GitHub | Truth | First try | At 4c0f97e |
|---|---|---|---|
| BLAST-WarpX/warpx#5249 | Absorbing layers on the edge ranks | Right | Right |
| hel-astro-lab/runko#96 | Five ranks reallocate at random | Right | Right |
| Nek5000/Nek5000#52 | Rank 0 reads the mesh at the start | Right | Right |
| cBio/cbio-cluster#342 | Two GPUs are shared, at different times | Right | Right |
| E3SM-Project/E3SM#6666 | All read a file every 30 steps | Right | Right |
| MPAS-Dev/MPAS-Model#649 | Fixed load by depth | False: weights save 3.5 s, not 8.6 | Right, barely: 7.0 s |
| minaskar/zeus#32 | Random work in two phases | Right | Right |
| zhuzilin/ring-flash-attention#52 | Work rises with the place on the host | False: saves 57 s, not 32; right if dealt out | The same |
| 3dem/relion#281 | Five older hosts | Right, though it names their ranks and not the hosts | The same |
| firemodels/fds#9951 | Four ranks drift, from three different steps | False: from step 480, not 200 | The same |
| SmileiPIC/Smilei#677 | A front, rebalanced too seldom | Right | Right |
| choderalab/yank#1114 | Heavy samplers, each filling a host | False: "slow host", though its other region is as fast | The same |
| libAtoms/pymatnest#4 | The collective itself is dear | Right | Right |
| FESOM/fesom2#969 | Periodic writers, and heavy ice ranks | Right | Right |
| FluidityProject/fluidity#93 | Nothing wrong | Right | Right |
| Our input | Real: Gerris, with thrice the boxes on one rank | False: splits the cause, with an invented start at 15.7 s | The same |
| cBio/cbio-cluster#335 | Real: Gerris, with a core shared for a spell | Right | Right |
| Our input | Real: LAMMPS spends 19% on a text dump | Not actionable: finds only the unequal cores | The same |
| mosaicml/llm-foundry#733 | Real: rank 0 compresses checkpoints, in Python | Right, though it misses the period | The same |
| A control | Real: GROMACS, with nothing wrong | Right | Right |

The dump was first scored false as well, since weights "would save" 0.2 to 0.3 s where the ranks' totals suggest 1.1 s.
Scaling each rank's work tick by tick saves nothing, so that verdict was withdrawn.

## Set 4

| Source on GitHub | Truth | First try |
|---|---|---|
| CliMA/Oceananigans.jl#5845 | Fixed load by degrees, from land | False: a second finding calls two ranks below the mean "the heaviest" |
| lammps/lammps#4133 | Two fifths of the ranks have two planes | Right |
| Geodels/gospl#447 | Two serial solves on rank 0, one periodic | Right |
| E3SM-Project/E3SM#7403 | The file system is slow for a spell | Right |
| epochpic/epoch#8 | All slow down, ever less steeply, at a cost of 45% | Not actionable: no finding |
| AMReX-Astro/MAESTROeX#59 | A burning bubble rises | Right |
| marin-community/marin#7681 | Loaders stall on random hosts | Right |
| BLAST-ImpactX/impactx#503 | Two ranks have all the particles | Right, barely: its savings add up to 78 s, and dealing out saves 66 |
| marbl/canu#1262 | One host's disk is slow | Right |
| OpenRadioss/OpenRadioss#2833 | A dear material, and later contact | Right |
| ls1mardyn/ls1-mardyn#321 | A balancer settles slowly | Right |
| gandalfcode/gandalf#24 | Four ranks take the short time steps | Right, though it also lists the full steps as a slowdown |
| ESCOMP/CTSM#116 | Rank 0's writes grow until each new file | False: "until a regrid", and there is none; only the table names rank 0 |
| NOAA-GFDL/FMS#1322 | A long read at the start, and a slow core | Right, though it prices only the read's unevenness |
| eltevo/StePS#19 | Nothing wrong | Right |
| geopm/geopm#692 | Real: GROMACS, with one PME rank | Right |
| Our input | Real: Elk, with five k-points on four ranks | Right |
| lammps/lammps#3526 | Real: LAMMPS, with a wire in a vacuum | Right |
| JustVugg/colibri#554 | Real: a triangular loop leaves threads idle | Right |
| A control | Real: Gerris, with equal boxes | Not actionable: the cores were unequal, and it offers weights for that |
