# A folder that is away for a moment makes a store forget segments

**Found by** an independent test of the operator's tools, by a model.

**How it showed** The stores' folders were away while `close` asked for a run's segments. Once they were back, `close`
said that the stores held nothing of the run, until they were restarted.

**Cause** A store took a segment for removed as soon as its path led nowhere.

**Fix** It does so only if its folder `runs` is there, and the file is still absent after that look. Otherwise the read has failed.

**Test** `tests/bugs/stores/absent_folder_makes_a_store_forget_segments.py`.
