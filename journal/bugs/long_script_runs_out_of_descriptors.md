# Each launch cost the supervisor 11 descriptors for good

**Found by** An independent test of `laggard run`.

**How it showed** Under `ulimit -n 1024`, launches after the 90th got no trace.

**Cause** Reserved ports and the roles' logs in memory were never released.

**Fix** A finished launch gives back its ports, logs, processes' handles and entries. The coordinator takes an address
again once its host says that the last user is finished. Ports go round `--ports`, so that each rests for as long as it
can. The launch's assignment stays in memory, about 1 KB.

**Test** `long_script_runs_out_of_descriptors.py`, `five_hundred_launches_in_1024_descriptors.py`, and
`test_a_finished_launch_gives_back_its_descriptors`.
