# Waits for any partners

**Problem.** [The first wait model](codec-waits.md) knew symmetric neighbours at fixed distances. Changing only
`tidewater`'s neighbours took it from 7,280 bytes a step to 13,031 (irregular) or 17,711 (three dimensions).
Shifts of 1, 32 and 1,024 gave us that second figure to two bytes. Four random ranks within 64 came nearest the first.

Bytes a step with the lists, from `build/codec_bench`, on 32,768 ranks and 128 steps.
[neighbours.py](../experiments/workloads/README.md) makes most of these shapes.

| Neighbours | First model | This one, tiles of 1,024 | **Tiles of 2,048** |
|---|---|---|---|
| 1 and 32 away: `tidewater` | 7,284 | 6,688 | 6,484 |
| The same, to one side | 9,733 | 5,981 | 5,816 |
| Four at random within 64 | 13,536 | 8,757 | 8,379 |
| About six, mutual | 14,554 | 8,844 | 8,562 |
| The same, all new at each regrid | 15,086 | 12,335 | 12,128 |
| The ten nearest points in a cube, ranked along a Morton curve | 16,094 | 11,125 | 10,445 |
| 1, 32 and 1,024 away | 17,710 | 13,286 | 11,178 |
| A periodic 32 x 32 x 32 grid, 6 neighbours | 17,863 | 13,591 | 11,763 |
| The same, 26 neighbours | 21,835 | 19,953 | 16,309 |
| Four anywhere in the run | 20,618 | 20,619 | 20,471 |
| `quiet`, `hotspots` | 2,351; 2,121 | 2,247; 2,088 | 2,161; 2,015 |
| `knapsack`, `noisy` | 11,576; 29,786 | 10,872; 29,351 | 10,603; 28,870 |

The constants were tuned on samples of `tidewater`, `quiet`, `noisy`, the third, sixth and seventh rows, and our
other synthetic workloads. The other rows are unseen. No measured run has partners that we can find.

## Where the bytes were

We expected the steady part of the waits to dominate. It was the noise. In three dimensions the last three waits'
corrections took 8,400 of 16,400 bytes, and they are mostly one noise paid for three times: a late rank's delay in the
longest phase. More neighbours also even the run out, which shrinks the window's maximum and with it the tolerance.

| Design, in three dimensions | Bytes of the five waits, scaled from a sample of the tiles |
|---|---|
| Through the factors | 13,700 |
| The first model, forced to take the neighbours within the plane | 14,400 |
| A filter on the clocks, and an *outsider* for each rank | 10,600 |
| Outsiders wait for each other, as the ranks do | 10,200 |
| And pass on what is known of each window | 9,900 |
| Offsets chosen by counting their corrections, and all tuned | 9,200 |

**A filter instead of arrivals.** The first model spent bits on the clocks of late ranks, and needed a costly search
for where that paid. But a correction is itself evidence. The decoder now keeps a variance for each rank's unknown delay
in each phase, and shares every correction out among the delays behind that wait. No side information is sent. We
guessed that this would lose 10 to 20% on `tidewater`'s waits and keep both. Untuned it won, 3,550 to 3,900, so the
arrivals are only read now. The filter is serial in the ranks, so its vectors run across an era's windows. That
also makes a list of partners as cheap to follow as a fixed distance.

**Links.** A wait ends one latency after some partner arrives. Four windows of that identify the partner among a
thousand ranks, and one arrival after the end rules it out. The lists cost about 1,100 bytes a step.

## What did not pay

| Idea | Result |
|---|---|
| Blending the two latest partners, not one | 0.6% smaller for half as many terms again |
| One inherited delay for each clock, not two | 2% larger |
| Carrying a surprise to the next window, for drift | 0.4% smaller at best |
| The middle of a rank's range as its offset | Larger: the clocks learn the wrong thing. Counting corrections gains without that |
| Outsiders alone, with no partner in the tile | No better than the factors, and 40% worse on the smooth `front`. A graph now needs ends that meet arrivals |
| Accepting a phase because the wait mirrors the rank's own noise | Measured runs and `front` pass that test, and one-sided neighbours fail it |
| A wait's exact value, or a large correction, setting its clock | 0.1% |

We did not build an exchange of clocks between leaves. No tile could then be coded, moved or read alone.

## Larger tiles

A tile of 1,024 is exactly one plane of that grid, and we saw no way below about 13,000 within it. So runs of 32,768
ranks and more get tiles of 2,048, under a fan-in of 8. Tiles of 4,096 would give about 9,700, but only eight leaves.

| 32,768 ranks, on a busy machine | 1,024 | 2,048 |
|---|---|---|
| 2,560 verified steps, three alternating runs: processor seconds | 119, 123, 123 | 114, 121, 124 |
| The same: wall seconds | 19.3, 24.7, 26.3 | 19.4, 24.4, 28.0 |
| The same: MB of the largest process | 740 | 1,420 |
| Exporting one rank from that trace: user seconds | 0.40 to 0.49 | 0.68 to 0.69 |

Aggregators are still counted by ranks. With four of them a failure's tiles split two, one and one, so one link
resends a third more. With the default five it resends the same. `full_cut` resumed within 4.1 s. On slow links, kills
took 3.8 and 4.6 s and a flapping aggregator 6.3 s.

## Speed

The first version encoded 20% slower than the arrivals. Ranks that need no correction now skip the search for an
offset. Encoding `tidewater` then took from 4% more to 23% less time in alternating runs on a busy machine. Decoding
took from 10% less to 55% more, most often about 20% more, because the reader runs the filter.

## Reshuffles

The claim was that a full reshuffle every five steps leaves us only 1.7 times under the best peer. We tried ten
readings of it against SZ3 and zstd -19, in bytes a step with the lists.

| Every five steps | Ranks | First model | Now | Best peer |
|---|---|---|---|---|
| `knapsack` with wholly fresh loads | 32,768 | 14,473 | 13,266 | 106,211 |
| A fresh load for each rank and region | 32,768 | 51,123 | 47,610 | 100,973 |
| `tidewater`'s rows are permuted | 8,192 | 7,376 | 7,446 | 25,821 |
| `noisy`'s are | 8,192 | 15,526 | 15,527 | 36,796 |
| The measured p4est kernels' are, without our lists | 2,048 | 2,403 | 2,385 | 4,999 |

With fresh loads for each region most bytes are offsets, whose step was too fine: an offset may be off by the room to
either side. A longer one gave 4%. Permuted rows gain nothing, since they leave no partners to find. With their lists the
kernels stay 1.6 times under SZ3: three quarters of their bytes are corrections for noise.

These ratios flatter us. Our SZ3, in its default mode, takes 76,609 on `tidewater`, where the reference measurement has 43,051.
