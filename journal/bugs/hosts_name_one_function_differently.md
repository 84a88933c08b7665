# A function is divided among its callers on one host and not on another, or only from some time on

**Found by** an independent test of the MPI library, twice: `hosts_name_one_function_differently` and `late_second_caller_halves_the_first`.

**How it showed** One host saved `kernel` and the other `kernel in advect`, so the report found two groups and blamed the balanced caller.
On one host, a second caller that came late left `kernel in advect` with 9.2 ± 1.2 s of its 18.0.

**Cause** Each agent decided alone, and at its own time, whether a function has a region for each caller.

**Fix** Agents always send each caller's part apart, and only say which they would like kept so. The root decides for all hosts, and leaves add
the other parts to their function. The ledger keeps each decision, and how much of a part was saved in its function before. That counts in
the part's error, and from 2 s on the part stays where it is. So the late caller gives `kernel in ice`, and `kernel` goes on as it was. Groups and
whereabouts go by the function.

An independent test of this fix found two faults in it. What was left in `kernel` kept the small error of the whole function, and now also has that
of its parts. And a first caller whose part stayed in `kernel` became a region with nothing in it, which it now does only while its part is under 2 s.

| Rejected | Why |
|---|---|
| Never dividing | It loses the caller that is to blame |
| Always dividing, and shortening names in the reader | A call from the set-up would rename most large functions |
| Adding columns up in the reader | The sum keeps neither the bounds nor the ten slowest |
| Spreading one host's decision to the others | Rows that are already sent disagree, and so do earlier blocks |

A row from an agent has up to twice as many regions of work, and the leaf packs it again. Each record's ledger has about 10 bytes for each part, of 256 at most.
A caller that creeps up to 4% after it has taken 2 s stays in its function.

**Test** `tests/bugs/function_names/hosts_name_one_function_differently.py` and `tests/bugs/function_names/late_second_caller_halves_the_first.py`, which both failed
before, and `Callers.*` for the root's rule. The two faults are `rest_of_a_divided_function_understates_error.py` and `first_caller_holds_no_time.py`
in `tests/bugs/clients`.
