# With the usual limit of open files, an agent stopped sampling some of 128 ranks

**Found by** an independent test of long and large runs.

**How it showed** Some ranks had no functions, and the report blamed the kernel.

**Cause** Only a process that listens raised its soft limit of 1,024, and an agent does not listen.

**Fix** The agent raises it too.

**Test** `tests/bugs/launch/agent_keeps_soft_file_limit.py`.
