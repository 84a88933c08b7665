# In a batch job an empty `--work-dir` was passed over

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** The job ran untraced, since it could not write beside the scratch folder that the site had given it.

**Cause** Any existing folder was taken for an earlier run's.

**Fix** That of [array_with_one_work_dir_runs_untraced](array_with_one_work_dir_runs_untraced.md): whoever makes `logs`
in an empty folder has it.

**Test** `empty_work_dir_is_passed_over.py`.
