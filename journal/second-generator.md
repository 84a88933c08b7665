# A second generator, and an oracle for sentences

## The problem

`report` named over 90% of the causes that our generator plants, and got 6 of 24 situations from
public reports right. That generator plants the report's own kinds of finding, in a program with
barriers, and marks only whether they were found. It could not see a false sentence.

## The design

`bench/oracle` draws programs, not causes. A program has phases with barriers, halos, occasional
barriers or separate members, and perhaps a set-up, an output in turn and its own rebalancing. A
disturbance is any shape over ranks times any shape over time. A run is traced by steps or ticks, with
or without a clock, and on a short budget.

| Choice | Other option | Why |
|---|---|---|
| A true saving is that of **the fix that the finding states** | That of removing a planted cause | Matching findings to causes needs our kinds again, and leaves a finding about noise with no truth |
| Rules read the **printed sentences** | Only the JSON | The false ratios were in the words. A sentence that no rule reads counts as false, so new wording cannot slip by |
| Python, with a small writer for clocks | C++ beside the analysis | It shares no code with what it judges. A run takes under a second of one core |

Silence must not score, so the oracle also counts how many large losses are at least half explained,
and how many plain stalls are listed. A saving is *close* within 20%, or inside a printed range no wider than
twofold. It is *false* beyond a factor of two and 3% of the run.

## What we got wrong in the oracle

These were corrected because the oracle's truth was wrong. No limit was loosened for a score.

- Noise that lingers for many steps cannot be told from load, and can be dealt out. With only the drawn
  load evened out, every finding about such noise had a true saving of zero.
- Findings overlap, so each must take its own part of the values before any is priced. At first
  nameless stalls took the spikes of a rank that a periodic finding named.
- Ranks that work in turn all worked at the start of their ticks, which made the output a standstill.
- A region that runs in one step of a window was compared with its usual time in every step.

## Limits

The fix of a finding is our reading of its words. Where two findings share ranks and a region, the
split between them is a convention. Weights are modelled as a rank giving up a share of its cells,
which supposes that its load is spread evenly over them; real programs are less kind. There are no
groups, samples, nested regions or lost cores.

## The score

On 1,000 fresh runs, seeds 200,001 on, with noise from MITgcm and AMReX in a quarter of them, **338 had a false
statement**, where the aim is none. That is 749 of 81,608 tested statements. **59% of 2,203 savings were close**, where the
aim is 90%. Of 603 large losses, 83% were at least half explained. `diff` said nothing false, and `stragglers` did in at most 18 runs.

| The commonest false statements | Runs |
|---|---|
| "Taking turns". None of its 50 savings was close. Those that we looked at were loosely coupled ranks that meet again | 47 |
| The saving from evening out uneven steps | 37 |
| The saving if work must be dealt out | 33 |
| The cost of imbalance | 31 |
| The saving on overloaded ranks | 29 |
| "Most of all in" a region. Our rule does not set earlier findings aside, so some of these may be true | 28 |
| "Lasting differences" that do not last | 28 |
| A load balance that is off by more than its last digit | 25 |

## Following the advice on real programs

`bench/advice/follow.py` ran each program on three ranks of a shared machine. Times are the shortest of three or four rounds.

| Program | Advice | Promised | Saved | Of the best interval's saving |
|---|---|---|---|---|
| `eddy`, 8.13 s | Rebalance every 20 steps | 4.14 s | 3.93 s | 96% |
| | Fixed weights | At most 1.90 s | 0.56 s | |
| LAMMPS, 5.25 s | No interval | | | The best saved 1.44 s |
| | Fixed weights | 0.29 s | 0.71 s | |
| LAMMPS, a run of 6.05 s | Rebalance every 65 steps | 2.18 s | 2.04 s, or 1.24 s against the run above | 87% |

LAMMPS's rounds differed by up to 27%, so its rows say little, except that the same program got advice in one run and none in another.

At first the report advised the longest interval with 85% of the best saving. That gave `eddy` 50 steps, which saved 76% of the best. A real
partition shrinks the heavy ranks' patches, so the load leaves them about three times sooner than the model has it. The rule was
then made stricter, so the first row is no blind result. Fixed weights fail on `eddy` because its hot spot is far smaller than
a rank's patch, and a trace cannot see inside a rank.
