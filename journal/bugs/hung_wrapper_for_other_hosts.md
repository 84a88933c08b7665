# A wrapper that hung on `--version` held back a command with other hosts for 30 s

**Found by** A test of the fix for [hung launchers](hung_launcher_holds_up_the_command.md).

**How it showed** The command started after 30 s.

**Cause** Only the answer told which options bring our variables to other hosts, and the wrong ones stop the command.

**Fix** After 1 s, `run` reads the script. If that passes its arguments to one program by `exec`, and cannot have
changed where that is found, the program's file tells its kind. Any other wrapper is still waited for, and so is
`ompi_info` beside unusual settings. Starting without the answer was tried: behind a wrapper that took 3 s, a run on two
hosts then got no trace at all.

**Still open** A start that needs no answer would have to suit every launcher. These were tried on Open MPI 4 and MPICH:

| Passing our variables by | Fails if |
|---|---|
| `-x` | The launcher is MPICH's, which refuses the option |
| `OMPI_MCA_mca_base_env_list` | The command has any `-x`. Open MPI then aborts the job |
| `-x` lines in a file that `OMPI_MCA_mca_base_envar_file_prefix` names | A site's file or the wrapper's module sets that list. Open MPI aborts likewise |
| Nothing | The launcher is Open MPI's. Ranks on other hosts record nothing |

Only running the wrapper shows which case it is, so the choice is between a bounded delay, a lost trace and an aborted job.

**Test** `launch/hung_wrapper_for_other_hosts`. `launch/hung_wrapper_without_exec_delays_the_command` is expected to fail.
