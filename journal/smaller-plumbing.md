# What the launcher, the stores and the commands could do without

**Problem.** The product had doubled in one round. We read `launch`, `store`, `net`, `cli`, `model`, `import`, `simulate` and the bindings whole, and
expected to find 1,200 lines that newer mechanisms had made needless. We found about 730, and nearly all were go-betweens and twins.

| What went | Lines |
|---|---|
| The launcher: three sets of local roles, two second `mpirun`s, two ways to start a helper, and two kinds of shared result. The notices of replaced stores went too, but came back, since a script read them | 190 |
| Commands: each had its own way to declare a flag | 170 |
| Python: twelve wrappers, a header that nobody included, and a second record of an episode | 140 |
| Stores and the event loop: adapters, flags that repeated a result, and a second way to wait | 100 |
| Sources, CSV files and the model | 110 |

## Optimisations that we tried without

These are processor seconds on a busy machine, old and new in turn, two to four runs each.

| Without | Case | With | Without | Verdict |
|---|---|---|---|---|
| CSV rows in shared memory, from when each host had an agent | Replaying 8 million rows of 1,024 hosts | 2.8 to 3.2 | 2.8 to 3.5 | Gone |
| No threads in a tiny replay's aggregator, from before brief work ran in turn | 32,000 steps of 4 ranks | 3.4 to 4.1 | 3.6 to 4.1 | Gone |
| A simulated rank's quirks, kept from step to step | Checking 256 steps of 16,384 ranks, without the next too | 1.0 to 1.3 | 1.0 to 1.3 | Gone |
| A pattern that gives the verifier lines, and not rows | The same | 0.9 to 1.1 | 1.0 to 1.3 | Kept |
| Binary records of episodes for Python, in place of JSON | 16,231 episodes, with their search | 7.9 | 7.0 to 8.4 | Gone |

Verifying while a simulation plays is about 130 lines. [Its gain](pipeline-speed.md) was never measured by itself, and that needs 32 idle cores, so it stays.

**The wrong guess.** We expected identities and the one beat to have left dead code in the launcher. They had not: launches without a name are
[still told apart by their times](identities.md), and the standby, the rescue and the revival each keep a documented promise. We found one function
that only tests used.
