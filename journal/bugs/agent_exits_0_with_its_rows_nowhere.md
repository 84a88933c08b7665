# An agent whose rows are neither on the stores nor on disk exits with 0, which tells the operator that the host may go

**Found by.** An independent test of salvage, by a model.

**How it showed.** A host's rank has finished, and the host is cut off for a while. Its agent gets SIGTERM. The cluster
file lies in a folder that the host cannot write, so the default `--rows` beside it fails. The agent logs that, and
exits 0 after 8 s like one that succeeded. Trigger: an outage of 8 s at the signal, and a read-only or full `--rows`.

**Cause.** A write to disk that had been tried counted as done, and the agent always returned 0.

**Fix.** It exits with 1 and names the rings, unless each sealed row is settled, on two stores or on disk.

**Test.** `tests/bugs/salvage/agent_exits_0_with_its_rows_nowhere.py`.
