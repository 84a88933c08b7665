# With one store down, restarting another stops saving

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** Two sound stores ran, and nothing was saved or read until the third was back.

**Cause** A store that starts needs both peers.

**Still open** No safe way is known. Say A and B saved a record that C lacks, A goes down, and B comes back with a disk
that was rolled back. B and C then see exactly what they would if the record had never been saved, and would choose
another in its place. A note of a clean stop is rolled back with the disk. Asking C for B's last incarnation does not
catch a snapshot from within that incarnation.

A store that stops cleanly could do better. It would name one peer as its witness, with a digest of its states, and
every later start would have to pass that peer. If the witness knows of no later start, the folder is the latest. That
fails with replacements. B stops and names C. C is cut off and replaced, and B starts with A and the new C, and saves.
Later B's disk goes back to the moment of that stop, and B meets only the old C, which vouches for it. Those two see
exactly what they would if A were merely down. To close that, B would have to refuse C's replacement until an operator
swears that C is dead, which trades this pause for a longer one. [A folder's birth time](two_disks_restored_from_backups_unmarked.md)
shows a copy but not a snapshot, and a note in the host's memory has the same flaw once a store has served from another
host. After a crash there is no note at all.

So this is the price of recovering from old disks. Rows wait in the
rings, and a job with `--out` gets its file.

**Test** `tests/bugs/stores/restart_with_one_down.py`
checks that saving only pauses: once all three are up it goes on, with no gap. `two_sound_stores_save_nothing.py` shows the pause, as an expected failure.
