# A blind trial of `report`

The goal was no false statement, and an answer to act on in 17 of 20 situations. The second part was
met on the fresh set. The first was not.

| Set | Commit | With a false statement | Actionable |
|---|---|---|---|
| 1, first try | 20c3fde | 9 of 20 | 16 of 20 |
| 2, first try | 049ff56 | 8 of 20 | 18 of 20 |
| 1, after its failures were known | 049ff56 | 7 of 20 | 18 of 20 |

## Method

The situations were made without sight of the source or the tests. Each takes its mechanism from an
excerpt of a public bug report, with numbers of our own. Its truth was written down first, and none was dropped.
Thirty-three are simulations of 8 to 2,000 ranks, whose waits follow from their coupling, read by
`laggard replay`. Seven are real MPI programs of 2 to 8 ranks under `laggard run`. True savings come from
running again with the fix; those marked "about" are worked out by hand.

A statement is false if it has a figure off by over 20% and outside its range, the wrong ranks, region or
time, an invented cause or harmful advice. **The verdicts are model-labelled**, by one judge, from the
text of the report; the JSON was not judged. Set 2's real programs ran once each, on a machine that was
probably busy. Set 1's were not recorded again for the second score.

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

A verdict is actionable unless it says otherwise.
