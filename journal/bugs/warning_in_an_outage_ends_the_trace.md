# A warning in an outage ended the trace if Slurm was silent

**Found by** A reading of the launcher's code, by a model.

**How it showed** Two stores were paused and `squeue` hung as the hosts got SIGTERM. The trace ended 15 s later, though the
stores came back and the job ran on.

**Cause** The job may have been about to be killed, and hosts put their rows on disk only for a run that was ending.

**Fix** The coordinator has them copy their rings to disk while the run goes on, and writes the interim trace from those
files and the stores 3 s later. That trace comes about 2 s later than the end did.

**Test** `signals/warning_in_an_outage_ends_the_trace`.
