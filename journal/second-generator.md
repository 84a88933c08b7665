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
