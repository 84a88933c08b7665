# Making the report's sentences true

## The problem

The report named 91 to 98% of the causes that our first generator plants, yet it got 14 of 30 situations from public reports wrong. That generator
makes a few slow ranks in a program with barriers, and so did the report's model. A run of 4.0 s "took 6.5 s", a saving of 3.4 s was promised as 19.7,
a moving mesh left scraps, and ratios were the fit's own parameters. There were 12,115 lines and some 360 constants.

## What replaced the rules

| Mechanism | Before | After |
|---|---|---|
| The wall time is the clock's, or the longest rank's own sum | Delay waves "took" 44.9 s | 28.3 s, for a true 28.4 |
| A horizon, fitted so that the recorded work gives the recorded time | They cost 19.7 s | 3.7 s, for a true 3.4 |
| Parts, cut where both sides have 85% of their time in regions of their own | A deadlock was "slow communication" | A standstill; a serial output has its own finding |
| A field is taken out before sets are fitted | A crossing eddy had no region, and 125 ranks were "heavy throughout" | One front with a path, in 0.3 s |
| Stalls are what stands above each rank's low band | 0 of 156 s of pauses were named | 156 s, with their period |
| Remedies are played, or extrapolated from the program's own rebalances | "More often", which was 23% slower | Every 22 steps, where 20 is best |
| Each ratio is measured after all causes are put back | 8 of 8 hosts were "slow" | None |

The horizon is averaged over every place at which the meetings could fall, which needs one pass over running sums. It is fitted only if the most work and
the least waiting add up to 2% more than the steps took, since with a barrier they add up to the step exactly.

## How a field competes with sets

We meant to compare likelihoods after the fit. But the fit took 53 s on daylight, so the field must win before it. It wins if three fixed sets leave 4% of
its squares, none explains 60%, and what they leave has a shape.

| Test for a field | Result |
|---|---|
| Four moments that are not correlated by 0.5 | Daylight has only three, and was missed |
| Shaped if neighbours agree, or if it towers over the usual time | AMReX's noise towers too: 81.0% of planted causes were priced, against 91.4% |
| Shaped if what three sets leave is smooth along the ranks, or travels (chosen) | 91.4% |
| Travel over the whole run alone | One host that turned slow passed for a front. Each half must travel too |

Taking only the running median away rounded the field's edges, which came back as stalls. A floor from 16 moments made 1% of daylight's ranks "lasting".

## Taking each rule out

These are the shares named and priced in 160 runs of 64 ranks with made-up noise, and in 160 of 32 ranks with LAMMPS's. One cause is half a point.

| Without | Made up | LAMMPS | Kept? |
|---|---|---|---|
| Nothing | 98.6 | 89.9 | |
| Settling rivals | 96.1 | 83.3 | Yes |
| Allowing for other terms | 96.2 | 89.9 | Yes |
| Settling all at the end | 97.6 | 88.9 | Yes |
| Two levels in a set | 97.6 | 91.9 | Yes |
| Graded sets | 98.6 | 88.9 | Yes |
| A structure inside or around a list | 98.6 | 88.4 | Inside only |
| Two more orders for rivals, and refitting a displaced term | 98.6 | 91.4 | No |
| Sharp borders, a second floor, far higher ranks | 98.6 | 89.9 | No |
| Wide faint sets; shared noise of neighbours; "merely their turn"; moving edges | 98.6 | 89.9 | No |
| Strays | 98.6 | 89.4 | No |
| Trimming a period, the others' noise, the lower quarter | 98.6 | 89.9 | No |
| The upper ranks' course, and skipping terms that cannot matter | 98.1 | 90.4 | The second, for speed |
| Matching regions to waits; moving runs of regions and their order | 98.6 | 90.4; 89.9 | No |
| Repeating a fit; refitting where it shows best; the last verdict | 98.6 | 89.9 to 90.9 | In simpler forms |
| Joins; dropping slices and grades | 98.6 | 89.9; 90.5 | Yes: real loads need them, and tests show it |

Our wrong guess was that what costs nothing alone costs nothing together. All the deletions at once gave 95.7%, and a simpler rule for two levels 95.2%.
With that rule and the search's second pass restored it is 97.1%. The rules were not taken out one by one on the second generator.

Constants also fell because many meant one thing: how many ranks or planes are enough, what a number costs to name, how far a size is trusted.
Thresholds near a half became "most" or "half" in the code.

## What the second generator and the blind trial found

Of 200 simulated programs, 118 at first had a false statement. The largest kind was noise that lingers, called moving load, with the saving of all
regions under one name. The first blind set had a false statement in 9 of 20 situations, and 16 answers that a user could act on. It showed that a cost
which all ranks pay at intervals was missed while its jitter was named, and that ranks which stall by chance were blamed.

Savings remain weakest where ranks are loosely coupled and the clock cuts the steps, since every rank's sum is then one tick whatever the coupling.

On 100 fresh programs, 40 still had a false statement (78 of 5,030 statements), and 133 of 253 savings were close. Calling any staggered waiting after a
rare region "turns" was one such kind, since ranks that ran ahead look the same when they meet again. It must now equal the other ranks' time there.

The analysis has 179 constants, but about 12,890 lines, which is more than before. On the 500 runs from seed 700,000 with made-up noise, 95.0% of causes
are named and priced, against 96.9% before. In windows of four steps it is 93.9%, against 96.3%.
