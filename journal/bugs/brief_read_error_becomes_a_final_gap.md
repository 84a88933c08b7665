# Reads of a sound file of kept rows fail for a moment in salvage. The steps become a gap for good, with status 0 and no warning

**Found by.** An independent test of salvage, by a model.

**How it showed.** A soft NFS mount that times out and an evicted Lustre client both fail reads with EIO, and then work
again. Here that lasts 0.3 s, and begins after `close --rows` has checked the files. It ends the run on the stores with
a gap whose reason is `missing`, and a second `close` takes no more rows. `run` salvages alike, and then deletes the
files and the rings. Trigger: 0.3 s of EIO during salvage.

**Cause.** A file was read anew for each block, a failed read came as zeros, and only the first reading could raise a
doubt.

**Fix.** A piece that fails its checksum after its process was found sound stops salvage with an error. The run stays
open, and the same command completes it.

**Test.** `tests/bugs/salvage/brief_read_error_becomes_a_final_gap.py`.
