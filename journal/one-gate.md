# One gate for every claim of a finding

## The problem

On the second generator, 338 of 1,000 runs had a false statement. In 92 of 600 it was about what had happened, rather than about a saving: ranks
that "took turns" in plain noise, "lasting differences" that did not last, periods that started in the wrong step, and slowdowns whose figure
was the fit's. Both blind sets also showed single causes told as three, and start-up scraps in healthy programs.

Only sets of ranks had been measured before they were printed. Every other search wrote its own sentence from its own parameters.

## The design

The searches now only propose. `causes/claims.cc` measures each claim on the untouched values, or on the exact series where that has it, with a
margin over what the sentence promises.

| Claim | Test | If it fails |
|---|---|---|
| "Steadily slower" | Each quarter lies above the last, and no one rise is most of the climb | A spell, "on average" |
| "Every N steps" | Four in five periods show it, for as many steps as are said | "In N steps among" |
| "Climbs, then falls" | The exact imbalance, folded by the period, falls once | Moving load |
| "The heavy ranks are" | They are within a fifth of the heaviest, in the whole window that was decoded | That moment is left out |
| "Lasting differences" | The halves of the run are correlated by 0.5 | "The work is uneven" |
| "All processes took longer" | Nine in ten rose, and both figures are exact means | Silence |
| "One after another" | The region fills the time of all ranks there, and even the first rank waits for it | Silence |
| "Slow communication" | No other region has ranks as far out, and the rest wait elsewhere in those steps | Silence |
| "Some of the loss is in" | The ranks lose a tenth of it there | That region is left out |

Three further rules make it say less.

- **One cause is one finding.** A field takes the scraps in its region, a slowdown its own noise, and a graded load its upper grades. Stalls
  must stand 1.8 times as high as the least that would count, since otherwise they are the tail of the noise.
- **Brief losses in a run with a clock are dropped**, under half a second and a tenth of the run. All four scraps of the blind controls were such.
- **Findings far under the largest are dropped**: under 7% of it, or a fifth in ticks, where its waves of waiting look like work.

## What each step gained

These are the runs with a false statement about what happened. Each row's seeds were new when it was first scored.

| Step | Before | After |
|---|---|---|
| Slowdowns, turns, periods, paths and stalls go through the gate | 92 of 600 | 12 of 600 |
| Regions, and whether load lasts or moves | 12 of 600 | 1 of 600 |
| New seeds: grades of one load, ticks out of step, how long ranks stay heavy | 28 of 800 | 7 of 800 |
| New seeds: sawteeth, paths in averaged ticks, turns after ranks ran ahead | 18 of 1,000 | 3 of 1,000 |
| New seeds: small times beside large ones | 7 of 800 | 0 of 900 |
| New seeds: faint moments of a path, loads that do not move, the codec's error | 8 of 1,600 | None of those 8 |

Our wrong guess was that a rate near zero on seeds that we had studied would hold. Each new batch had kinds of its own, at a falling rate.
One kind remains that no gate can decide: a rank whose partners leave a barrier late has the very values of a rank with a slow link.

The codec can miss the level of a small region beside large waits, which once made 58% read as 84%. Ratios are therefore moved to the region's
exact mean, and capped by its exact longest time.

Averaging ticks before taking a field would have made its path simpler to measure, but priced a front at 67% of its cost. The path is measured
before the averaging instead.

## The score

At 0016ef6, on 1,000 runs from seed 900,001 that nobody had seen, **77 had a false statement**, where the aim is none. At most 12 of them were about
what happened, and the rest nearly all about savings or the account. Of 1,771 savings, 81% were close. Of 566 large losses, 87% were at least half explained.

These are the first generator's shares at the same commit, on the 500 runs from seed 700,000. Those seeds were studied while the rules were chosen.

| Noise | Named, at 3bb600d and now | Also priced | Within two points? |
|---|---|---|---|
| Made up | 98.6, 96.9 | 96.9, 95.3 | Yes |
| In windows of four steps | 98.5, 96.3 | 96.3, 94.0 | No |
| MITgcm | 97.3, 97.3 | 95.6, 93.8 | Yes |
| AMReX | 94.3, 93.8 | 92.7, 91.2 | Yes |
| LAMMPS | 92.3, 91.7 | 91.0, 88.9 | No |
| p4est | 95.2, 91.8 | 92.0, 88.4 | No |

The gate added about as many lines as the deleted rules had, so the analysis did not shrink.

## Taking each rule out

Each of 55 rules was turned off in turn. The first generator had 200 runs with each of three noises, and 558 causes. The second had 300 runs,
of which 61 had a false statement of any kind. The table gives what changed without the rule; a change of up to two is chance.

| Without | Causes not named or priced (37) | Runs with a false statement (61) | Findings (423) | Kept? |
|---|---|---|---|---|
| A background from the lower ranks | +10 | -2 | +1 | Yes |
| Searching each region apart | +11 | -2 | 0 | Yes |
| Terms that add rather than multiply | +9 | -1 | -3 | Yes |
| Joining sets with the same times | +8 | 0 | +16 | Yes |
| Settling rivals; their polish | +6; +3 | -3; -1 | -3; -3 | Yes |
| Two levels in a set; doubt in the order of terms | +5; +5 | -1; -1 | +1; -1 | Yes |
| A cap on what a value gives up; the level at rest; passing terms first | +4; +4; +3 | 0; -2; +1 | -3; -1; +3 | Yes |
| The last verdict | +3, and 4 innocent runs blamed | +1 | +4 | Yes |
| Folding brief sets into stalls; joining flanks | -1; +1 | -1; -1 | +22; +14 | Yes |
| An early field; growth until a regrid | -1; 0 | +2; 0 | +8; +1 | Yes |
| Graded sets, allowing for other terms, clipping, a structure in a list, several regions | -1 to +2 each | -2 to +2 | up to +10 | Yes: together they cost 1.2 points |
| Joining in ticks, and work that must be shared; fitting a sketch again | 0; 0; +2 | 0; +1; +1 | 0; +2; -1 | Yes: real traces or tests need them |
| Grades, scraps of a field, a late field, plain spells, long steps, averaging ticks | 0 each | -3 to +1 | up to +5 | Yes: neither generator makes their cases often |
| Settling all at the end, a second pass, other orders for rivals, a cost for stacking | 0 each | -2 to 0 | up to +4 | No |
| Refitting where a term shows best, the low ranks' deviation, more leaders, the others' noise | -2 to 0 | -3 to +1 | up to +1 | No |
| Measured strengths, ramps that end, levels without spikes, known stalls, leaving out plain ranks | 0 to +2 | -1 to +1 | up to +5 | No |
| Four rules for ticks: their beat, their regions, their total, their level | 0 each | 0 | up to +4 | No |
| Dropping slices | -2 | 0 | +7 | No |

All the deletions together gave 34 in place of 37. Plain spells and averaged ticks were not run on the second generator. About 110 traces of
real programs and public reports were compared before and after, and showed two of the joins to be needed after all.

Pricing a set by cutting each value to its peers' median also removed half of its noise, and cost 8 points under measured noise. The cut now stops
at the peers' totals.

## What changed in the oracle

| Change | Why |
|---|---|
| "Most of all" and "another from one step to the next" are tested once the other findings are fixed, where the sentence says "apart from the other findings" | That is what it says |
| "Most of all" of work that comes now and then is tested in those steps | The sentence is about them |
| "Throughout", "steadily" and "when" use the claim's peers where it says "the others that are not slow" | The same |
| Periods in ticks, other regions, where a standstill waited, and the tables' "Others waited" are tested | They had no test |
| Groups, threads, lost cores and hidden waits count as false | These programs have none |
| "Little" means under a tenth, "none" under 2.5%, and "at least" is tested on one side | The wording is new |
