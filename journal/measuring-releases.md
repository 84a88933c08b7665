# What each release cost

**Problem.** The performance page had figures of nine commits, rows from an older codec, and comparisons with
`first-working`. A reader could not tell what held. It now has [today's figures](../docs/performance.md) alone,
and this page has the comparisons. All are from an idle virtual machine with 32 AMD EPYC cores.

## Release 1.1 against 1.0

| | 1.0 | 1.1 | Taken |
|---|---|---|---|
| A begin/end pair, ns | 22.4 to 22.7 | 22.8 to 22.9 | In turn, three runs |
| End of step, median ns | 181 | 311 to 451 | In turn |
| The same with a full ring | 171 | 40 to 60 | In turn |
| `tidewater`, M values/s encoded | 82 to 114 | 96 to 99 | In turn |
| AMReX, M values/s encoded | 24 to 28 | 18 to 22 | In turn |
| 4,320 steps, seed 60217, verified, seconds | 25.6, 23.4, 23.5 | 25.8, 26.2, 27.2 | In turn, on a slightly earlier 1.1 |
| Their processor seconds | 478 | 561 | The same |
| The whole run, seconds | 220; 242 with another seed | 254 | On different days, as are all below |
| Its agents' and aggregators' processor seconds | 1,050 and 2,366 | 1,596 and 2,821 | |
| Its aggregator and store, MB | 237 and 37 | 161 and 7 | |
| `tidewater`, bytes a step | 7,280 | 7,296 | |
| `report` and `stragglers` on twelve hours, seconds | 0.54 and 0.47 | 2.5 and 1.3 | On traces of different seeds |
| Recorders and agent, share of a host with 32 ranks | 0.014% | 0.033% | |
| Fixed work without spare cores: slowdown | +0.4% (-0.9 to +1.6) | +0.4% (-0.5 to +1.3) | |
| Its longest wait for a core | 1.5% of a step | 2.2% | |

So 1.1 is slower in most things. A profile of the 4,320 steps puts the difference in the rings' checksums,
reading pieces and the census.

## The slowdown that fixed work hid

We expected LAMMPS to lose about 0.6%, from a run of two ranks with 30 idle cores. With 28 ranks it lost 2.4%, and
with 32 it lost 9.8%. The fixed-work program shows nothing like it. Our reading, not yet profiled, is that its
steps of 100 ms let a rank make up for a lost millisecond, while ranks that meet several times in 3 ms pay for
every interruption of any one of them. The LAMMPS runs were also short, so they were sampled throughout and had
the clock's shortest ticks.

The twelve pairs of each case were taken in three sittings of four. An interval of 0.3% would need over a
hundred pairs of the fixed-work program on this machine. We left out the control, a pause of 20 ms a second, to fit more
pairs. With 1.0 it came out as +1.7% (0.4 to 3.0), and shifted the arrivals with p = 0.003.

## Release 1.0 against `first-working`

In alternating runs of 8,640 steps with seeds 9150 to 9152, the trace was 38% smaller and the time the same.

| | Seconds | Trace, MB | Agents' processor seconds | Aggregators' |
|---|---|---|---|---|
| `first-working` | 45.8, 43.7, 43.4 | 95.4, 81.4, 110.4 | 262 to 285 | 428 to 439 |
| 1.0 | 43.8, 42.8, 44.5 | 57.8, 52.3, 66.9 | 211 to 216 | 471 to 482 |

## Figures that were not taken again

Those marked † are from before 1.0, with an older codec and roles that woke more often. No run had a gap.

| Run | Result |
|---|---|
| 131,072 ranks, four tiles on each core | Saved in 0.56 s, at worst 1.20, with a root of 230 MB. One aggregator took 1.39 s and 2,224 MB |
| 131,072 ranks on 10,000 agents, one step a second † | Saved within 1.4 s, on about 2.3 cores |
| 1,048,576 ranks, 32 tiles on each core | Saved in 18 s; 13 and 26 s † ([why](scaling.md)) |
| 32,768 uneven ranks on 1,024 agents, ten steps a second † | Saved within 0.42 s, on 2.2 cores |
| 32,768 ranks at one step a second: alone; with ten readers and three other runs; with nodes failing too † | Saved within 0.59, 0.66 and 1.7 s |
| `stragglers` on 32,768 simulated ranks † | All 1,739 planted events found, and 970 of 974 episodes above 70 ms were planted |
| The codec on `noisy` and `incompressible` | 72 and 8 M values/s encoded |
