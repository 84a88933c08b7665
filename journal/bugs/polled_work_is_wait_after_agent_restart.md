# Computing between polls was saved as waiting, for as long as the agent was away

**Found by** an independent test of the recorder and its MPI library.

**How it showed** 5 s of computing was saved as all waiting, by an agent that started after the ranks had ended.

**Cause** The agent took all time between polls for naps until it had two readings of the scheduler's counts.

**Fix** [Naps are now timed where they happen](sleep_elsewhere_turns_work_into_waits.md). The ring holds work and waiting apart,
whether or not an agent lives.

**Test** `tests/bugs/polls/polled_work_is_wait_after_agent_restart.py`.
