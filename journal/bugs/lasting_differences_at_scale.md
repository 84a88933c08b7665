# At 32,768 ranks, lasting differences of 6% were "no pattern"

**Found by** Runs on many hosts, and an independent test of the answers.

**How it showed** Weights would have saved 4.2%. The same differences were named at 2,048 ranks.

**Cause** They had to make up half of the imbalance, and noise's share of that grows with the number of ranks.

**Fix** They are named if they save 3% of the run, whatever else is uneven. What no finding takes is now tested for lasting, periodic and
lingering differences before it is said to have no pattern, and "No process or host stands out" also needs the exact lists to agree.
`causes_bench` names as many causes as before, and blames no more healthy runs.

**Test** `tests/bugs/report/lasting_differences_at_scale.py`, and `Answers.ASmallLossWithAPatternIsNoAllClear`. The oracle now
tests both all-clears.
