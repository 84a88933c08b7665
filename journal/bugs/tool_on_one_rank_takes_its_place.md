# A tool that rank 0's wrapper ran first was saved as rank 0 of the model

**Found by** An independent test of the libraries.

**How it showed** The model's rank 0 was zero in one trace, and alone in a second.

**Cause** The tool inherits its wrapper's rank, size and launch.

**Fix** A process that has started MPI knows that all others of its launch are alive. So it does not join processes that
had not started MPI and have all ended, on its host or, by the coordinator, on others. The tool gets a trace of gaps,
and the model the next. At first only the MPI library said that MPI had started, so the bug stayed under `--no-mpi`.
The recorder now asks MPI itself, by a weak reference. Without MPI, or before it has started, nothing tells the tool from
one program of a coupled job.

**Test** `tool_on_one_rank_takes_its_place.py`, with and without the MPI library, and `KeepsAWrappersToolOutOfTheLaunchThatFollowsIt`.
