# The manual disagreed on earlier recorders, and on regions past the limit

**Found by** A reading of the documents.

**How it showed** One page asked for the `laggard` command of the program's own release, and others said that earlier
programs run unchanged. Excess regions were said to fold into one, into two, or to stay with the region around them.

**Cause** The first page promised less than is true. The three sentences on regions were about two limits.

**Fix** Any later command traces a program, and the manual says so. The README names both limits.

**Since** Release 1.4 reads only its own rings. Such a program runs, and is told to relink. CI [no longer builds release 1.3](../previous-release-only.md).
