# What a damaged file still gives

**Problem.** A flipped or cut byte must be named, must never give a wrong value, and must leave the
other blocks readable. Checksums on each section do that for bodies. Two places are harder.

**A record's header** holds the length that leads to the next record. After a bad one the reader
searches for the next intact header with a higher index. It searches from the start of the last good
record, not from its end, because a lost byte moves the next header to before where it was expected.
The lost steps read as a gap whose reason is `damaged`, so every consumer already handles them.

**The first record** holds the rank count and the tree's shape, and nothing decodes without it.

| Option | Costs | Covers |
|---|---|---|
| Try each single-byte change against the checksum (format 1's choice) | No bytes; about 30,000 hashes | One changed byte |
| Repeat it in every block (not built) | About 60 bytes a block, 40 kB in twelve hours | Any damage |
| Repeat it in the last record alone (not built) | 60 bytes | Only whole files |
| Repeat it where the run's length doubles, and in the last record (chosen) | About 12 copies in twelve hours | Any damage that leaves one of those |

The first choice was a wrong guess about damage: two changed bytes lost a file, and disks lose whole
sectors. The rule goes by steps and not by record numbers, so that a block's job can count the copy
against the budget without knowing its place in the log.

Format 1 files have no copies, so the reader guesses and takes only what is proven: by the old
header's checksum, or by the second record's link to that header, which covers the manifest too. It
tries the bytes as they are, the default settings with the rank count from the placement, and every
one or two changed bytes (1.2 x 10^8 hashes for 60 bytes). A damaged name defeats every checksum; then
the numbers behind it count if they are exactly the defaults. With name and numbers both gone we
refuse. Assuming the defaults would usually be right, but the codec's steps follow from the error
bound, and a wrong bound could give wrong values that no checksum would catch.

The tests change, drop and insert a byte at every offset of a trace, and cut it at every length from
either end.

**Fuzzing.** Random changes die at the first checksum, so the fuzzer's mutator changes one manifest
or section and then puts all sizes and checksums right. In 60 s from the same seeds, which reach
7,895 edges by themselves, plain mutation found 463 more and this one 974.

Its first ten minutes found nothing. Once the target also made a report, it found a crash within 90 s:
the sum of total work is added up from the regions' sums while its list is coded apart, so a crafted
summary could have a mean above its maximum, and the report's bars were indexed by the difference.
Each part was valid alone. The summary's decoder now checks that sums and lists agree.
A later run found that a stall in a block with no regions made the decoder shift by 64 bits.
