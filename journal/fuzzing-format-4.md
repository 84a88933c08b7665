# Fuzzing the parsers of release 1.4

**Problem.** Segments, the converter of old rows and the stores' requests had no fuzzer. Random bytes would end at a segment's checksums.
So its fuzzer spoils the golden rows and then puts the checksums right, as a faulty writer would. The stores' fuzzer spoils valid requests in the same way.

Each ran under the address and undefined-behaviour sanitizers, for up to ten minutes at idle priority on a busy machine. That is little for the slow ones.

| Fuzzer | Inputs | Found |
|---|---|---|
| `csv` | 122,000 | Nothing |
| `wire` | 66,000 | Nothing |
| `store` | 44,000 | Nothing |
| `old_rows` | 1,400 | Nothing |
| `segment` | 32,000 | The three kinds below, and no bad access to memory |

| In a segment with right checksums | Effect | State |
|---|---|---|
| `--block-steps` is zero, or no number | The root divided by zero | Mended. A setting that only shapes the blocks gives way to its default |
| A time or a span of decades | Signed sums overflow, in five places | [Refused](#impossible-times) |
| A vast number of steps, or an end long after the last sign of life | Salvage was still saving blocks when the fuzzer's 40 s were up | Refused where the head contradicts itself |

## Impossible times

| Option | Verdict |
|---|---|
| Guard each sum | Not built. They are all over the tree, and salvage would still not end |
| The reader refuses figures beyond fixed bounds | Not enough. A stray write to a ring could then cost the rows of its whole host |
| One function moves each figure into its possible range. The sealer applies it, and the reader refuses a head that it would change | Chosen. A second call changes nothing, so no sealed head is refused. A test tries that on 100,000 wild heads |

A life may last 18 years, besides what its clock was put forward. A process with ticks that has ended states its end and its steps twice, and the two must agree to an hour and 65,536 steps.
Pieces are read only when needed, so an impossible one counts as a damaged piece, and costs its step. No checksum guards the time of a ring's last call, so the reader only bounds that.

We replayed the fuzzer's 16 finds, in a build without sanitizers, and did not fuzz again. Twelve are refused, one has an impossible piece, and one was the mended setting.

Two stay slow. They claim 781 and 977 million steps for a rank without ticks. Such a rank has no second count, and a full ring can truly drop so many rows, so they cannot be refused.
Salvage went through one of those gaps block by block, at about 600,000 steps a second. We did not wait for its end.

## On release 1.4.1

Each of the three ran for two more minutes, the stores' without its requests for keys and rulings, which the product does not have. `store` (17,706 inputs) and `old_rows` (349) found nothing.
`segment` stopped after 2,455 at an input whose salvage was still coding blocks after three minutes. That looks like the slow kind above, but we did not trace it. It is `0100da01205fff01ff000f84d64b00004f000066696c6573a4a4a4a4ffffffffffffffff0100` in hexadecimal.
