# Earlier fixes of the answers

These were written together with features that are not in this release.

| Fix | State |
|---|---|
| [Links, stages, fields and stalls in ticks](who-is-to-blame.md) | Carried over |
| [Savings as replays](savings-as-replays.md), and [false savings](false-savings.md) | Carried over |
| [Blame over budget](blame-over-budget.md), and [moving load among the stalls](load-goes-on-elsewhere.md) | Carried over |
| [More work or slower](more-work-or-slower.md), and [the cost of an even count](bugs/even_counts_cost_nothing.md) | Carried over |
| [A stall from step 0](bugs/stall_from_step_0_unlisted.md) | Carried over |
| A guessed place is marked in every reader, and [a replayed death has no place](bugs/replayed_death_has_a_false_place.md) | Carried over |
| A hang in the answer of `run` | [Written again](bugs/hang_in_steps_gets_an_all_clear.md), since it rested on alerts |
| Why a program that marks steps got ticks | Not needed. It added a sentence of advice to a feature, and corrected no answer |
| The oracle's rules for new sentences, and [what it takes a fix to be](oracle-of-real-programs.md) | Carried over |
| Four changes to the oracle that let more sentences pass: a daemon's period, links on half of the ranks, a stall by day, and a cost below zero | Left out, so such runs count as false. The scores in the entries above were taken with them |
