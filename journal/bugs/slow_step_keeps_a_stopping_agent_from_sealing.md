# A slow step keeps a stopping agent from sealing

**Found by** an independent test of the core, by a model.

**How it showed** Two ranks had one step of 4 s, and from 6 s on made calls but ended no step. At 22 s the aggregator
was killed and the agents got SIGTERM. They exited with 0 and sealed nothing, 5 times of 5, so those 16 s went with the
hosts. Without the slow step both sealed them. Even then, neither `close` nor a new aggregator that was stopped 12 s
later put that time into the trace.

**Cause** `has_time_without_rows` (`src/agent/sealing.cc`) goes by `is_off_steps`, which takes ten times the longest
step, up to two minutes. The standby has `is_overdue` for that.

**Fix** A stopping agent also seals a rank whose next step is overdue by its usual step, as the standby does.

**Test** `tests/bugs/salvage/slow_step_keeps_a_stopping_agent_from_sealing.py`.
