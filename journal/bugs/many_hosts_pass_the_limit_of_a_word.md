# Under PALS there was no trace from 3,197 hosts up

**Found by** A comparison with the names of a real machine's hosts.

**Cause** All hosts were one word of the second `mpiexec`, and Linux limits a word to 128 KB.

**Fix** Every launcher gets [its hosts in a file](../launchers-words.md#hosts).

**Test** `many_hosts_pass_the_limit_of_a_word.py`, which failed before, and `site_test.cc`.
