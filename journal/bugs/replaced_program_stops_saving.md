# A rebuild or an upgrade under a running job stopped its saving

**Found by** A reading of the code.

**How it showed** No role started: `cannot run "laggard (deleted)"`. The launch kept only what its rings held.

**Cause** Roles were started by the program's path. That was first read after the file had gone, or else led to another
release.

**Fix** Once its file has been replaced or removed, a process starts roles from `/proc/self/exe`. `ps` then shows `exe` as
their short name. A file that another host replaces on NFS was not tried.

**Test** `replaced_program_stops_saving.py`, which failed before.
