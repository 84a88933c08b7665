# The first assignment goes down the tree

**Problem.** The coordinator sent every host the whole assignment, at a launch's start and again at its end. That lists an aggregator for every
eight hosts, so its work was quadratic: about 4 s of a core and 400 MB for 10,000 hosts.

| Option | Verdict |
|---|---|
| Serialise it once, and share the bytes | Not built: they would still all leave one host |
| Tell each host only its own places | Not built: an agent needs every aggregator's address |
| A new message, by which a child asks its parent | Not built: it needs retries, and a way past a dead parent |
| Send an *outline* without the aggregators, and let the reports bring the rest | Chosen |

Supervisors whose digests differ already exchange their assignments, and already go past a silent parent. So an outline is only an
assignment that merges like any other. Its host starts no role, takes no place and is not calm. The stores' hosts get the whole from the
coordinator, because they watch the others. The change added 13 lines.

## What it gains

These are from `simulation_test --gtest_filter='*BusyHostsFigures*' --gtest_also_run_disabled_tests`, over a job's first 40 s. Old and
new ran side by side on a busy machine, once.

| Hosts | The coordinator's processor time, before | After | What the busiest supervisor receives, before | After |
|---|---|---|---|---|
| 100 | 5 ms | 5 ms | 8 kB | 9 kB |
| 1,000 | 62 ms | 37 ms | 13 kB | 50 kB |
| 10,000 | 4.0 s | 0.51 s | 51 kB | 680 kB |

The price is in the last column: a supervisor may get the list from each of its few neighbours, and more than once.

## What still grows

The coordinator still takes two or three hellos from each host at the start. Each move still sends the whole assignment down the tree, which is
about 50 kB to each of four children at 10,000 hosts. Sending only the places that moved needs a second form of the assignment, and word of who has the first. We
left it out, because each host would still digest the whole list, write it to its ring folder and make its roles' flags from it.
