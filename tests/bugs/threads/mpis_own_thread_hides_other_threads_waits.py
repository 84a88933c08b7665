#!/usr/bin/python3
"""With MPICH's own progress thread, the wait for a communication thread is saved as work.

Trigger: MPIR_CVAR_ASYNC_PROGRESS=1. The main thread computes, then sleeps while another makes the collective.
CONTROL=1 leaves that setting off.
"""
import os

from lib.communication_threads import judge_wait_after_work
from lib.programs import CONTROL

os.environ["MPI"] = "mpich"
judge_wait_after_work("", MPIR_CVAR_ASYNC_PROGRESS=str(int(not CONTROL)))
