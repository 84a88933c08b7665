# With one store down, restarting another stops saving

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** Two sound stores ran, and nothing was saved or read until the third was back.

**Cause** A store that starts needs both peers.

**Still open** No safe way is known. Say A and B saved a record that C lacks, A goes down, and B comes back with a disk
that was rolled back. B and C then see exactly what they would if the record had never been saved, and would choose
another in its place. A note of a clean stop is rolled back with the disk. Asking C for B's last incarnation does not
catch a snapshot from within that incarnation. So this is the price of recovering from old disks. Rows wait in the
rings, and a job with `--out` gets its file.

**Test** `tests/bugs/stores/known_40_restart_with_one_down.py` still fails.
