# Emptying the folder of `--out` during a launch loses its saved windows

**Found by** A reading of [an earlier fix](command_that_tidies_up_loses_its_trace.md), by a model.

**How it showed** A program ran `rm -rf out/*` after 300 of 600 steps. The 256 that had been saved became a gap, and `run` said that windows were missing.
Before a launch, or between two, it costs nothing.

**Cause** All three of the job's stores lie in that folder. A store opened its files for each write, so nothing held the removed ones.

**Fix** A job's own store holds open the files that it has read or written, and reads from those. Once any has been gone for 3 s, its next write first puts them back.
Until then it saves nothing, and rows wait in the rings.

Putting them back at once would race with `rm`, and make that fail. Putting back a store's folder that alone was removed would undo `run`'s own tidying. Going on in the nameless
files would call windows saved that no disk could give back.

**Left** The windows are lost if the stores die before their next write, or if the folder is on NFS and another host removes it. Segments in the folder are not held.
A script that removes the folder in mid-launch, and seconds later calls `mkdir` without `-p`, finds it there again.

**Test** `tests/bugs/launch/emptied_folder_loses_saved_windows.py`, and `GuardedFolderTest`.
