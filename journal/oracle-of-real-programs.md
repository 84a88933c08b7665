# An oracle that draws real kinds of program

## The problem

[The oracle](second-generator.md) found a false sentence in only 2% of its runs, yet `report` failed four of five workloads that it had not seen. Those were pipelines, climate
models and solvers with several causes at once, and the oracle drew none of them. It also rewarded vagueness. A finding that was never made could not be false, and
"would save at most" was seldom so.

## The design

The old programs keep their seeds, bit for bit, since tests pin them. From seed 100,000,000 on, every other seed draws one of these, with up to four causes.

| Program | Who waits for whom | Its causes |
|---|---|---|
| Solver | Neighbours on a grid, and all ranks in every step or every few | A slow host, a bad link, a daemon, an overload, a front |
| Climate | The same | Also daylight that moves along the latitudes |
| Coupled | Each component by itself, and all in the coupler | Also a slow component |
| Training | Stages pass micro-batches forward and back; tensor groups and replicas meet | A heavy stage, uneven sequence lengths, a slow device or host, a bad link, a daemon, slow data |

All waits follow from arrival times. Most of these runs have 32 to 384 ranks. One in 28 has 512 to 16,384, and one in 250 has about 98,304.

| Choice | Other option | Why |
|---|---|---|
| A cause costs what the run gains without **that cause alone** | Its cost in an otherwise sound run | A cause that another hides costs nothing yet, and nobody needs to hear of it |
| A cause is named if findings have its region, and three quarters of their ranks and steps are right, and they cover three quarters of it | Matching kinds of finding | That would tie the oracle to the report's own kinds. Only causes without fixed ranks need a kind: stalls must be called stalls, and load that moves needs a path |
| A saving that is one figure counts as a range of 10% either way | Counting only printed ranges | The report could then narrow its ranges by printing their middles |
| A pipeline's steps are all played at once | A loop over steps | Each ends in a barrier, so it depends on the one before only through that barrier's transfer |
| Ranks are compared within their component, by their share of a region | Among all ranks | Evening out the ocean's work over the atmosphere's ranks is no fix that anyone can make |
| A kept trace is used again if its values have the same checksum | Keeping the marks too | Nearly every change to the analysis changes some figure of every report |

With `--counts`, a solver counts cells, bytes and perhaps particles, beside a count that costs nothing. Each such run has one cause that is more work and one that is slower for each unit.

## What a review of the rules found

The analysis's author had added eight patterns for new sentences. None loosened a limit. One tested nothing: "That is once the findings above are fixed" passed for any finding but the first.
What matters there is the sentence's absence, so a later finding without it must now save at least half of its figure by itself. That was false in 16 of 200 runs.

An older hole was larger. A rule had only to match some part of a sentence, so most shares in the headline, the cost "with the turns" and a rebalance's break-even cost were never tested.
Now a time or a share that lies outside every rule's match is false, and those figures have rules.

## What we got wrong in the oracle

- The first runs had up to 1,024 ranks and 60,000 values a region, and took 4.5 s of a core each. Three quarters of that was in `laggard` itself, so the runs were made smaller.
- Lasting differences were evened out over all ranks, which gave one component's work to another and "saved" up to 66% of a sound run.
- Work that was taken from a pipeline's last stage was dealt out only among the ranks that run that region, which were the same ranks.
- A slow host had to be slower than the median in every large region. At night it is not, in radiation, and nor is one that was given less work.
- A stall had to rise above the steps on one side of it. At the foot of a sawtooth, a stall of 72% lay below both sides. The load of its own steps now counts too.

One limit was questioned and kept. A ratio of counts must be within 5%, though beside a threefold patch the stored counts allow more. The truth was right there, and the report printed two decimals.

## The first score

In the first 200 runs of the new programs, 53 had a false sentence, and 56% of the 291 causes that cost 4% or more were named. 72% of the ranges held the truth.
In 300 runs of the old programs, under all the new rules, `report` said something false in 11, named 73% of the causes, and 93% of its ranges held.
[The manual](../docs/performance.md) has today's figures.

| The commonest failures then | |
|---|---|
| Sunrise or sunset was listed as a stall | 23 runs |
| A saving from dealing work out was false, mostly in pipelines that were priced as one barrier | 20 runs |
| Bad links that were named | 15 of 53 |
| Uneven sequence lengths that were named with their region | 11 of 34 |
| Fronts and daylight that were named | 25 of 56 |

The analysis then learnt pipelines, links and daemons. In 1,000 runs that nobody had seen, 65 of the 500 new programs had a false sentence, which is half as many as before.
But so had 24 of the 500 old ones, and 22 of those under the old rules alone. Other seeds had given 20 of 1,000, so the old programs may have got worse. The two analyses were not compared on the same seeds.

## Following the advice on real programs

The aim is that a fix saves what was promised, to within a fifth. `bench/advice/follow.py` ran Debian's unmodified programs on our own inputs, on four ranks and in ticks.
It cut each box anew by the exported weights. The plain and the fixed runs took turns, and a saving compares the shortest of each. Other work loaded the machine, so runs of one setting differ by up to 73%,
and no row is sure to within a fifth.

| Program and fix | Plain runs, s | Fixed runs, s | Promised | Saved |
|---|---|---|---|---|
| LAMMPS, a costly slab; weights | 6.48, 5.15, 4.91, 5.66, 5.74 | 4.62, 3.34, 4.54, 3.97, 3.95 | 32% | 32% |
| LAMMPS, a drifting slab; weights | 4.46, 4.23, 4.45 | 3.85, 3.54, 3.71 | 18% | 16% |
| The same; rebalancing every 49 steps | | 2.79, 2.76, 2.53 | 36% | 40% |
| GROMACS, a box that is partly empty; weights | 11.13, 11.05, 11.27, 13.61, 15.81 | 10.33, 9.19, 7.21, 8.92, 7.84 | 32% | 35% |
| Meep, a monitor of the spectrum; weights | 3.63, 4.60, 3.72, 4.13, 4.57 | 2.97, 3.71, 3.64, 3.67, 5.15 | 12% | **18%** |
| Meep, a strip of metal; weights | 4.87, 5.79, 4.66 | 5.74, 4.93, 4.82 | 14% | **-3%** |

So LAMMPS and GROMACS meet the aim, and Meep does not. Its monitor saves 11% by the medians, so that row is undecided. The metal is a true miss. After the new cut, two ranks each spent a third of their time on it, where one
had spent half. A slice seems to pay for the metal in all of its cells if it touches any, and no trace shows that.

The promises are the remedies' figures in JSON. One GROMACS run printed instead that dealing out the work of ranks 0 and 1 would save 6.5% to 9.2%, where it saved 37%. A finding gives the excess to all peers alike,
but a user fills the empty rank first. The oracle supposes the same as the report, so it could not have shown this.

## Limits

- A step's micro-batches are equal. Uneven ones would add a bubble that no sum over a step shows.
- A slow link lengthens the transfer of a whole wait, and not that of one message.
- A cause's cost includes the work that it adds to all ranks alike. So a field that the program's own rebalancing deals out, or one that slows every transfer in a step's only wait,
  can cost 4% and leave no trace of who has it. Such causes count as missed.

## Corrections after the first 1,000 runs

Each changes what counts as true, so scores before and after them are not comparable. None was made by an author of the analysis alone.

| Change | Why |
|---|---|
| A finding that names a planted set of ranks keeps the moving load that lies on them | The fix had cut those ranks down to their peers' median, so mending a host that was 9% slower also took its daylight, and "saved" 17% (seed 900000191). Of 200 odd seeds, the false savings of 191, 221 and 293 went with it, and 39 and 241, which were false already, got one more |
| Work that is dealt out goes to the lightest ranks of its phase first | A partitioner levels the ranks. Adding the same to each was the report's own assumption, so the oracle could not show the miss on GROMACS |
| A ratio of counts may be a range, with its top at most 1.3 times its foot | Beside a far heavier rank, the stored bound allows no single figure |
| "At most N times the bytes" is read, for N up to 2 | The same, beside a far heavier halo. A review then found that a range passed anywhere, and that "less work" read only its foot. A range may now be only as wide as the stored bound explains |
