# `run` emptied a folder behind another user's link

**Found by** a second independent test of the operator's tools.

**How it showed** A second user made a link at the name of the job's spare rows. A run with no fault then deleted all
that it led to.

**Cause** The owner was checked only before writing, and the path's final slash followed the link.

**Fix** Folders of rows are written, read and deleted only if they are real folders of the job's user, beside the trace
as well as among the temporary files.

**Test** `tests/bugs/launch/run_empties_folder_behind_a_link.py`.
