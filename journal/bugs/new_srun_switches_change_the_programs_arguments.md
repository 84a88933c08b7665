# After a new switch of `srun`, the program's own `--export` was rewritten

**Found by** A comparison with the source of later Slurm releases.

**Cause** A switch that the table lacked took the program for its value.

**Fix** There is no table: [srun is asked](../launchers-words.md#where-the-program-begins).

**Test** `new_srun_switches_change_the_programs_arguments.py`, which failed before, and `site_test.cc`.
