# A hung `mpirun --version` or `ompi_info` held the command back for 30 s each

**Found by** A reading of the fix for [a slow tracer](slow_tracer_holds_up_the_command.md).

**How it showed** A site's wrapper that hung on `--version`, or a hung `ompi_info`, kept a sound command from starting.

**Cause** `run` must know the launcher and Open MPI's list of variables before it adds options, and only asked.

**Fix** It waits 2 s for the version and 1 s for the settings, and then reads files that the command's own start reads
too. The launcher is known by its file. Open MPI gets our options if none of its usual files of settings has the list or
assigns a variable of ours. Otherwise the command gets no options, and `run` says why.

A shorter wait alone was rejected: a cold shared disk would then cost the trace of every other host, or make Open MPI
refuse `-x`. Taking the list from those files was rejected too, since which of them count is compiled into Open MPI.

**Cost** Where ssh starts the other hosts, their ranks now go unheard in two cases that a longer wait had traced: a
wrapper that takes over 2 s and names neither Hydra nor PALS, and an `ompi_info` that takes over 1 s beside a list in a
file. If that file is in none of the usual places, Open MPI refuses the command, as it did without any `ompi_info`.

**Test** `hung_launcher_holds_up_the_command.py`, which failed before.
