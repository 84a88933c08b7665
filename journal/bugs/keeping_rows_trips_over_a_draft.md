# A host's rows missed the shared disk if a file vanished from its ring folder during the copy

**Found by** the fault scenario `slurm_steps_completed_later` and by `test_a_late_host_has_its_rows_on_disk_before_a_batch_job_ends`, once each, on a busy machine.

**How it showed** A host that came back from a pause put its rows in its own temporary folder. The printed `close --rows` could not see them
there, and they would have gone with the job.

**Cause** The news that makes a supervisor keep its rows also makes it rewrite its memory in the ring folder, through a draft. If the copy listed that
draft, it failed to open it, and the failure was taken for the shared disk's. Only the agents' drafts were left out, by their name.

**Fix** The copy leaves out any file or link that is gone by the time that it is read.

**Test** `SealHost.GoesPastFilesThatComeAndGo`. The scenario also shows it if the draft's `rename` is held up for 8 ms.
