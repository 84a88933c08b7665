# In ticks, three kinds of hang and a periodic stall were told as overloads

**Found by** an independent test of the fixes to the answers, by a model.

**How it showed** An endless loop through two regions, a deadlock beside a logger, and a blocked rank beside a server were no hangs. A stall in every 50th pass was an overload. All four had been right before.

**Cause** Three fixes went too far. [One](idle_server_makes_a_killed_run_a_hang.md) allowed no hang while any awaited rank moved. [Another](time_limit_in_an_output_is_a_hang_in_ticks.md) took one server's waiting for a stretch like the hang. [The third](overload_in_long_steps_is_told_as_late_stalls.md) counted steps in the short ticks at the run's start.

**Fix** Ranks that move rule out a hang only if the others had always waited. An earlier stretch is like the hang only if as many ranks wait. Steps are long only if most of the time lies in ticks without a wait. The logger is still named as the rank that did not join, which is true but no help.

**Test** `tests/bugs/report/hangs_in_ticks_pass_for_overloads.py`.
