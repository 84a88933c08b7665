# A hung `mpirun --version` or `ompi_info` held the command back for 30 s each

**Found by** A reading of the fix for [a slow tracer](slow_tracer_holds_up_the_command.md).

**How it showed** A site's wrapper that hung on `--version`, or a hung `ompi_info`, kept a sound command from starting.

**Cause** `run` must know the launcher and Open MPI's list of variables before it adds options, and only asked.

**Fix** After 1 s without an answer it reads files that the command's own start reads too. Open MPI's and MPICH's
launchers are known by their files. Open MPI gets our options if its installation's files of settings are found, and
neither they nor the user's pass variables on. Failing that, a command without other hosts starts without options, since
its ranks inherit the variables. One with other hosts [still waits](hung_wrapper_for_other_hosts.md).

Taking the list from those files was rejected, since that would repeat Open MPI's parser and its order of files.

**Cost** On one host, a slow wrapper's `-genvnone`, or an `LD_PRELOAD` that a slow Open MPI's files assign, now costs the trace.

**Test** `hung_launcher_holds_up_the_command.py`, which failed before.
