# `status` blames ranks while the stores hold saving up

**Found by** an independent test of the operator's tools, by a model.

**How it showed** With two stores full, it said "step 152 waits for rank 0-1" of ranks that had finished all their 600
steps. It says the same while two stores' syncs hang.

**Cause** `add_progress` in src/cli/status.cc names the ranks whose rows the leaf lacks, though the leaf has refused
those rows for want of room.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/status_blames_ranks_for_full_stores.py`, which is expected to fail.
