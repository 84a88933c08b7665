# Spare hosts write no trace when the host with `run` and all ranks is lost

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** The job was cancelled, and left only its stores' folders. `close --data` gets the saved steps from
those.

**Cause** The stores' hosts end a run at SIGTERM only on word of some process, running or ended.

**Fix** They see the same if they are given back while the ranks' hosts are cut off, and an end would then cost the later
steps. So they have the root save all whole steps, and write an interim trace, which any later one replaces.

**Test** `launch/spare_hosts_write_no_trace_of_a_lost_host`.
