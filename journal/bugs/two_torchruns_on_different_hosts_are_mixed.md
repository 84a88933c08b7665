# Two torchruns on different hosts are mixed

**Found by** An independent test of `laggard run`, by a model.

**How it showed** Two torchrun jobs of one size, each on two hosts of its own, are saved crosswise: each trace has ranks
0-1 of one job and ranks 2-3 of the other, with no gap and no warning. They have different masters, commands and Slurm
steps. Both jobs are perfectly even, and `run` answers that one host is slow.

**Cause** A launch's name left out MASTER_ADDR, and the coordinator filled the first launch of a name with any host.

**Fix** Ring folders note their master. The coordinator joins no two whose masters differ or that share a rank, and
refuses namesakes on different hosts that nothing tells apart. See [namesakes](../launches-of-one-name.md).

**Test** `launch/two_torchruns_on_different_hosts_are_mixed`, which fails without the fix.
