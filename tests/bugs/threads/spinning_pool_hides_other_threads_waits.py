#!/usr/bin/python3
"""Beside OpenMP workers that only spin, the wait for a communication thread is saved as work.

Trigger: a parallel loop, then the main thread sleeps while another makes the collective. The idle workers spin, as
with OMP_WAIT_POLICY=active, or for 200 ms by default with LLVM's and Intel's run-times. Rank 0 has five times the
work.
CONTROL=1 has OMP_WAIT_POLICY=passive.
"""
from lib.communication_threads import judge_wait_after_work
from lib.programs import CONTROL

judge_wait_after_work("#pragma omp parallel num_threads(2)", "-fopenmp",
                      OMP_WAIT_POLICY="passive" if CONTROL else "active")
