# Where the manual promised less than the brief

Someone who wrote none of the code listed these at release 1.2. This is what became of each.

| The manual said | Outcome |
|---|---|
| A recording call can take over 10 µs | [A known issue](bugs/cold_calls_over_10_us.md) |
| Measured timings need more than 1 GB, so windows widen and single steps lose their 2% | [A known issue, with the entropy that forbids more](bugs/steps_lose_their_bound.md). Each saved window keeps its bound and lists, and readers mark the steps in it |
| In the end the rest of a run is one gap | Stays. The budget is a hard cap, and the brief asks for marked gaps where windows cannot be kept |
| Small stalls are lost over budget | [Mended for the brief's lag of 200 ms](bugs/straggler_erased.md). [Those of a few milliseconds](small-stalls.md) are a known issue. A block that is one window still keeps none |
| An unmodified program's exact lists rank estimates | Stays, since only samples can divide a stretch without changing the program. Each such figure now carries its error, and none is called exact |
| A group's lists come from decoded values | Stays, with each list's error. The promised lists are those of all processes, and groups are known only later |
| A tick hides imbalance that moves faster than it does | Stays. A window has one sum for each region, so nothing in it has a time. Ticks are for programs that mark no steps; the brief's marks them |
| The 1% is modelled, and is passed with a barrier every 10 ms in the first block | [Measured for LAMMPS](bugs/unmodified_lammps_loses_over_1_percent.md), and [a known issue for polling](bugs/polling_loses_over_1_percent.md). The figures of many hosts need many machines, and were not measured again |
| A block's time grows 2.4 times from 32,768 ranks to a million | That is sublinear, as the brief asks. It misses only [the project's own target](a-blocks-time.md) |
| A job's own stores share a file system, one copy is left in the end, and playback syncs only the finished trace | [A known issue](bugs/own_stores_share_one_disk.md) |
| A second lost disk loses windows | [No fix is possible with two copies; the loss is now marked](bugs/two_disks_lost.md) |
| A store that starts needs both peers | [A known issue](bugs/restart_with_one_down.md) |
| A lost host takes up to 10 s of steps | [Mended up to 1,024 ranks, and a known issue beyond](bugs/lost_host_in_a_rest.md) |
| Steps after a process's death are gaps | Stays. The brief forbids a window that is partly kept |
| Late rows cannot fill gaps on long-lived stores | [Mended](bugs/late_rows_are_lost.md) |
| Saving resumes after up to 7.3 s, and 1,000 hosts had a gap | [Mended for any one failure](bugs/deaf_root_in_a_rest.md), and [checked on 250 hosts of one machine](bugs/many_hosts.md). [Several failures on slow links](bugs/five_seconds_on_slow_or_starved_hosts.md) are a known issue |
| Two incomplete nameless launches can add up to one | [A known issue](bugs/two_launches_mix.md) |
| Only the thread that started MPI is timed | The others are sampled, and a wait for their MPI calls is booked as waiting. A process has one row, so their own times are not added to it |
| PBS, LSF and Grid Engine are not tested | Not attempted |
| The stepwise mode predicts, and inner nodes transform only the tiles' means | Stays. The means are the coarse coefficients, so that is the transform going on up the tree. [A tile takes the mode that a trial shows to be smaller](codec-modes.md) |
| A report can have a false statement | [A known issue](bugs/estimates_that_miss.md) |
