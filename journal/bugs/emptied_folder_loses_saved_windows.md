# Emptying the folder of `--out` during a launch loses its saved windows

**Found by** A reading of [an earlier fix](command_that_tidies_up_loses_its_trace.md), by a model.

**How it shows** A program ran `rm -rf out/*` after 300 of 600 steps. The 256 that had been saved became a gap, and `run` said that windows were missing.
Before a launch, or between two, it costs nothing.

**Cause** All three of the job's stores lie in that folder. A store opens its files for each write, so nothing holds the removed ones.

**Fix** Open, and not yet tried. A store could keep its log open, and write it out again once it has no name. Until then, give `--work-dir` another place.

**Test** `tests/bugs/launch/emptied_folder_loses_saved_windows.py`, which is expected to fail.
