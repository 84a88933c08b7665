# Block length and tile size

Bytes a step with the lists, from `build/codec_bench` with `--block-steps` and `--tile-ranks`.

## How many steps to code together

**Problem.** A block of 64 steps is saved a minute late, and a job that is killed outright loses that minute. Coding
each step as it comes would save within a second.

| Steps in a block | tidewater | quiet | knapsack | hotspots | noisy | p4est |
|---|---|---|---|---|---|---|
| 1 | 29,694 | 26,783 | 36,379 | 12,681 | 46,835 | 3,195 |
| 1, [predicted from the step before](../experiments/previous_window/README.md) | 25,937 | 8,224 | 51,345 | 4,756 | 58,295 | 2,915 |
| 16 | 8,917 | 3,577 | 13,243 | 2,707 | 31,682 | 2,353 |
| 32 | 7,891 | 2,695 | 12,165 | 2,300 | 30,473 | 2,307 |
| **64** | **7,259** | **2,304** | **11,542** | **2,107** | **29,747** | **2,284** |

The second row uses the product's quantiser and entropy coder, but no factors or phases. It starts
afresh every 64 steps, takes the best of three rates of following, and is charged the last row's lists.
Both one-step designs miss the budget of 23,148 on `tidewater`. A coder that sees only the past knows a
rank's level to within a tolerance, so ordinary noise keeps crossing the bound. One that sees the era
stores the level well, once. Chained steps would also make one damaged record cost the ones after it.

Blocks of 16 cost 23% more and would fit the budget. We keep 64 because bytes are the number that
matters most, and a block closes early when steps are slow.

## How many ranks in a tile

| Ranks in a tile | tidewater | quiet | knapsack | hotspots | noisy | p4est |
|---|---|---|---|---|---|---|
| 256 | 9,391 | 2,872 | 14,292 | 2,498 | 33,310 | 2,440 |
| 512 | 7,943 | 2,476 | 12,448 | 2,239 | 31,066 | 2,321 |
| **1,024** | 7,259 | 2,304 | 11,542 | 2,107 | 29,747 | 2,284 |
| 2,048 | 6,902 | 2,214 | 11,074 | 2,035 | 29,195 | 2,259 |
| 4,096 | 6,725 | 2,189 | 10,822 | 1,998 | 28,929 | 2,259 |

Each tile costs about 22 bytes a step on `tidewater`, mostly for the 64 ranks whose neighbours lie
outside it. The speed for each value hardly depends on the size. Doubling the tile would save 5%, and
would double a leaf's memory, its time for a block, and the time to read one process over a whole run.
