# The same bits from every build, at speed

**Problem.** The encoder checks the bound against its own copy of the prediction. If a reader's
prediction differs in one bit, the adaptive coder loses its place and the rest of the tile is garbage.
Yet the decoder fits a regression and simulates waits, and should pass 200 million values a second.

| Option | For | Against |
|---|---|---|
| Fixed point throughout | Exact by nature | Values span 53 bits and tolerances start at 0, so every stage needs scaling and overflow rules |
| Highway's vectors | Explicit, portable | Each of some 90 small loops becomes an exported kernel, away from where it is used; sums still need a fixed width |
| **Floats in a fixed order, in lambdas compiled for each instruction set** | A loop is one line where it is used | Relies on the compiler to vectorise, and on a flag to keep it from fusing |

Only the last was built. IEEE 754 fixes the result of each operation that the decoder uses. Work on
different ranks is independent, so the vector width cannot matter. The one exception is a sum, which
always has 64 partial sums. With 16 it waited on its own additions. The decoder uses no logarithm or
exponential from a library, and `-ffp-contract=off` forbids fused multiply-adds.

`tests/codec_builds.sh` decodes a golden file with g++ and clang, unoptimised and optimised, each with
SSE2, AVX2 and AVX-512. To test the specification, a throwaway decoder in NumPy was written from it, and
gave the same values on the golden blocks. The [stepwise mode](codec-noise.md) needed explicit vectors after all.

Writer and reader are one piece of code: each call to the channel takes the value to write and returns
the value in the stream. The two cannot drift apart, and checking the bound costs no second pass.

No loop has over 11% of the encoder's time. The largest is reading the 21 MB tile from memory. Noise is
slow, since each nonzero symbol takes several serial decisions: uniform random values decode at about
10 million a second.
