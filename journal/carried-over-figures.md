# Fixes of figures that were written beside unreleased features

| Fix | Now |
|---|---|
| [Rows of totals, running totals and more names of other measures](bugs/csv_numbers_that_look_like_times.md), with the wider CSV fuzzer | Carried over |
| [Even counts cost nothing](bugs/even_counts_cost_nothing.md), and [the trial on p4est](costs-on-p4est.md) | Carried over. The fit under it was written again, and the trial was not repeated |
| [A replayed death's false place](bugs/replayed_death_has_a_false_place.md) | Carried over |
| [Counts in tails](bugs/count_in_a_tail_is_dropped.md) | Carried over |
| [Long visits that recur](bugs/programs_with_their_own_books.md), seed 5055 | Carried over |
| The first time of a new meter went to `other work` or `other waits`, and a wait was named before the region around it was known | Carried over |
| [The test of a lost core in a slow spin](bugs/lost_core_in_a_slow_spin_is_work.md), which allows for the pauses of a virtual machine | Left out, since a review found it looser |
| [OpenSSL's state at a thread's end](bugs/python_pool_hangs_on_a_run_on_stores.md) | Carried over |
| Moving the process's helpers to `src/os` | Not needed |
