# Reading and writing a launcher's words

## Where the program begins

**Problem.** `run` adds its variables to srun's `--export`, and must leave the program's own alone. In
`srun --x ./app --export out.csv`, that depends on whether `--x` takes a value. We had a table of srun's switches. It
had been [completed once](bugs/srun_switches_are_misread.md), and lacked ten of later releases. After any of them the
program got our variables' names in front of `out.csv`. A site's plug-ins add options that no table can have.

| Option | Verdict |
|---|---|
| A longer table | Stale with the next release. Its completion of prefixes would also take `--wait 5` for `--wait-for-children` |
| A table of the options that take values | It harms no program when stale, but loses the trace |
| Take the first executable word for the program | `-p test` names one, and a program that is only on the compute nodes does not |
| Wrap `getopt_long` inside srun | Exact, but nothing is loaded into srun under `--no-mpi` |
| Run `srun OPTION --version`, and take a failure for a value | An srun that fails for another reason would lead to the harmful answer |
| Run `srun OPTION`, and look for getopt's "requires an argument" (chosen) | Without a command srun starts nothing. With no answer, no further word is changed |

srun thus settles joined letters, cut names and plug-ins itself, and the table and both parsers for it are gone. It is
asked only on the way to an `--export` that would have to change, and only about options that a separate word follows.
Most commands ask nothing. The test gives Slurm 22.05 a plug-in with a new switch and a new option.

The preloaded library had a second fault of this kind: it put our libraries into any `--export=ALL,LD_PRELOAD=...`, also
among the program's arguments. Both now use one function.

## The other launchers

**Problem.** Open MPI, Hydra and PALS had tables of switches too. After an unlisted one, a program that this host could not find had its `--app FILE` or `-f PIPE`
replaced. Two edits looked at no table at all: any word that assigned `LD_PRELOAD` or a Kokkos variable, and any word after `mca_base_env_list`. So
`laggard run -- make LD_PRELOAD=x` changed the argument of `make`.

| Option | Verdict |
|---|---|
| Ask the launcher, as with srun | Not built. Each has a parser of its own, and we could try only two of the five |
| The switches, and a look for the program on this host | What we had. It harms a program that only the compute nodes have |
| The options that take values (chosen) | When stale, it can only keep a later word from being changed |

We had rejected that last table for srun, because a stale one loses the trace. Two rules make that rare here. A number or an assignment is never a program, so `-n 4`
and `-E NAME=VALUE` need no entry. And reading is kept apart from changing: after an unknown option whose next word does not look like a program, later options are
still read for their hosts, but never changed. The variables of `run` go before the launcher's first option, which is safe after any switch.

The tables hold what `--help` of Open MPI 4.1 and MPICH 4.0 lists, and a test checks that none of Open MPI's switches is in them. The entries for Open MPI 5, Intel MPI and PALS
are from memory, and were not checked against those launchers.

**What it costs.** An assignment is changed only among the launcher's words, or those of an `env` that starts the program. In `timeout 60 env LD_PRELOAD=x ./app`
or `sh -c 'LD_PRELOAD=x ./app'` it used to get our libraries too. Nothing tells those from a program's own arguments, so they now stay, as they always did inside a
script, and `run` says what to do. If such a word assigns one of Kokkos's two variables, `run` leaves the other unset, since Kokkos stops when they differ.

## Hosts

**Problem.** Linux allows 131,072 bytes in a word. With names of 40 characters, the `--hosts` of PALS's second `mpiexec` passed that at 3,197
hosts, and there was no trace. The same word was made from Open MPI's rank files, from the host files of coupled
programs, from Intel MPI's `-host` options, and from the hosts to be revived. An application file's hosts became two words each.

Every list that Laggard makes now goes in a host file, at any size, so small tests run the path that large jobs do. The
file is in memory and belongs to the coordinator that starts the launcher. One in the working folder would let a hung disk stop the hosts, and
one of `run` would be gone when its standby revives them. With 12,288 such names, the second launcher's words are
under 500 bytes in each of those cases. PALS itself was not available: its `--hostfile` was tested on a stand-in.
