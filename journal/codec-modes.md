# Choosing a tile's mode by trial

**Problem.** The mode came from counts of spikes in a sample, with [five rules](codec-noise.md#choosing-the-mode). On stretched AMReX with
a bound of 30% for regions they chose the wavelet, which was 26% larger.

We coded one tile of 38 workloads in both modes, in six ways each: with three bounds, as a layer of work steps, and in windows of three and
eight. Seven are measured, and 24 were drawn at random from families of noise, regrids and waits. Time is over that of the better mode alone.

| Choice | Tiles of 228 over 2% too large | Worst | Time: all; measured sets |
|---|---|---|---|
| The rules | 25 | 26% | 1.04; 1.11 |
| Code 64 ranks both ways, and take the winner | 24 | 16% | 1.20; 1.19 |
| The same, and the whole tile both ways where that is close | 6 | 11% | 1.38; 1.64 |
| The same with four runs of 64 ranks | 5 to 10 | 17% | 1.65; 2.10 |
| Always both | 0 | 0 | 1.71; 2.51 |
| **Both once, then the winner until the tile's size doubles or halves, or for 32 blocks** | 0 at a trial | | The row above at a trial, and else 1 |

We expected a slice to do. But both modes learn, at different rates, and a slice lacks the partners and the unlike hosts of the whole. Its
ratio was often off by a tenth, which is the whole difference on real noise. The wavelet mode also has a cost of some 5 µs a line, so a
slice of a sixth of the ranks took a third of the time.

The best predictor of a tile is the same tile a minute earlier. The root holds the verdicts and sends them with the task, so a leaf's answer
still depends on its task and rows alone. They are not in the ledger: with thousands of tiles that would swell the records for which the
budget always keeps room, and a new root loses only one trial. Blocks over budget have verdicts of their own, or the occasional try of
full detail would upset them each time.

Over both blocks of MITgcm, AMReX and the new LAMMPS run at 8,192 ranks, each with three bounds, it gave exactly the better mode's bytes.

The wavelet mode is slower on noise, so it must win by 1.5%. On 22 sets of 2,048 ranks with three bounds each, seven of them measured, the choice took the smaller mode's bytes in all 66 cases.
We looked again for a way to skip the trial. Neither the stepwise mode's bits a value nor the noise parts the sets: at about 0.3 bits the wavelet is 15% larger on MITgcm, and 34% smaller on the work of `noisy`.

The price is a run's first block, which takes up to five times as long in the stepwise case. Where two waits for regular partners follow from the work of single
steps, the wavelet won every time, and the other mode is not tried.

## Partners that were not there

On AMReX in step with no bound for regions, the wavelet mode took 78,070 bytes for a tile, and 46,776 with its phases turned off. Small waits
had passed the test for [learned partners](codec-partners.md), because their ends met other ranks' arrivals by chance. In every true case the
first such wait also mirrored the rank's own clock, which left 52 to 82% of its spread; in the false ones over 100% was left. Requiring under 90%
gives 48,413 bytes, and skips that search on all measured runs.

## Regions of every third step

One workload with such a region and 64 periodic writers had grown by 7% from format 1 to 2. We drew 24 like it. With waits for neighbours, four
of twelve had grown by 5 to 45%. Taking out the writers changed nothing, and taking out the rhythm removed the growth in two.

Version 2 predicts an era's waits from its one *usual* window: who waits for whom, and by what offset. The factors leave out a region that is mostly
absent, so eras did not see the rhythm, and their usual window was a blend that fitted neither kind of step.

| Change | The two with that cause | Others |
|---|---|---|
| Let the region into the factors | +3%, +12% | Up to +20% |
| Add its presence to the distance between windows | +10%, +18% | Up to +228%: the tree of windows fell apart |
| Finer offsets for it | -0.3%, -1% | -3 to +2% |
| Part every era by the rhythm afterwards | -4.7%, -17% | Up to +7% |
| **That, if its ranks differ by 2.5 of the wait's tolerances** | **-4.7%, -17%** | +0.4% at most |

That left the second 21% over format 1, which we put down to the frozen decoder. It was the writer's. A wait's *noise* came from neighbouring windows, and with a
rhythm two pairs in three differ by a whole region. So the offsets' step and the softness of meetings were set for noise ten times too large. Noise now
comes from the next window in which the same regions run.

| Over format 1 | Mean | Worst |
|---|---|---|
| The 24, before | +0.5% | +21%, +14%, +7% |
| The 24, after | -3.1% | +12%, +5%, +4%; the former worst is at -26% |
| 24 drawn afterwards, before | +0.8% | +15%, +13%, +12% |
| Those, after | -2.2% | +12%, +11%, +9% |

Four more, made afterwards from the reference workloads at 4,096 ranks, are 3.7 to 7.8% under format 1. Release 1.1 was 2.0 to 4.5% under it, so none of them had that fault.

What remains has other causes. The +12% of the first set stays when the rhythm and the writers are taken out: with Pareto noise on an even load, a spike
makes another rank the last to arrive, and the decoder's filter learns only about the usual one. That is 5% of its trace, with the lists. The two worst of the second set
wait for random partners. In one the stepwise mode is 6% under format 1, but was never tried, since we took any two phases for a sure win. Only regular ones count now.
Other multiples for the softness, the work's errors and the offsets' step gained 2% at most, and parting eras by smaller rhythms cost `graph` up to 133%.
