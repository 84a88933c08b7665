# Finding groups

**Problem.** Two balanced components, one of 200 steps of 5 ms and one of 50 steps of 20 ms, were
reported as "0.57, poor". The analysis needs to know which ranks do the same job. A name or an
executable settles it, but most coupled models are one executable and name nothing.

The two mistakes are not equally bad. Ranks that are wrongly kept together give a finding that names
a whole component, which a reader can see through. Ranks that are wrongly split are no longer compared,
so their imbalance vanishes without a word.

These rules were weighed by reasoning about these cases, and only the last was built.

| Rule | Fails on |
|---|---|
| Equal sets of regions | Rank 0 that also writes output; sea ice on some ranks only; sampled function names, which small regions miss at random |
| Link ranks through regions that hold 10% of their own work | Rank 0 in a block where output is over 90% of its time |
| Overlap of the time in each region, above a third | Phases that cancel: 10 and 2 ms on half of the ranks, 2 and 10 on the rest, overlap by exactly a third |
| Apart only if neither spends 2% of what the other does in that other's main region | Components whose main region is one that they share. They stay together, which is the safer mistake |

The times are compared as they are, not as shares of each rank's work. That is what keeps rank 0 with
the rest: however long it writes, it also computes as long as they do.

That rule split LAMMPS on a half-empty box in some runs. Its empty ranks spent 8 ms in a check that the
loaded ranks' samples missed in their 1.3 s, so neither took part in the other's main region. The report
then lost the very imbalance that the example is there to show. Calling every rank with little work idle
would mend that, but would also merge a coupled model's small components. So a rank with under 5% of
another's main work joins it only if its longest wait is one that the other enters too.

Ranks that mark no steps are set apart only while they are a minority. Otherwise a program in which
only rank 0 marks steps would lose rank 0's imbalance.

## Who decides

Detection belongs in the reader, so the first version of the manifest stored a bit for each region
that each kind of rank entered. But any threshold flickers from rank to rank and block to block, and a
list over 32,768 ranks would then be stored again and again. So the root decides. The tree sends it
the ranks that share a main region, with their summed times, and it stores the result only when that
changes. An ordinary run stores nothing.

One block is a poor witness, since all ranks may do the same during start-up. Each ledger therefore
carries a digest of the groups in force, and the reader takes those that held for the longest.

The measured runs of MITgcm, AMReX, p4est and LAMMPS, of 16 to 2,048 ranks, each come out as one group.

## A group's figures

Exact sums and lists for each group would multiply the summary, which is already most of a small
run's bytes. A group's are worked out from the decoded values instead, and say how far off they can be.
