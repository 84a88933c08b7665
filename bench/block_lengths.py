#!/usr/bin/python3
"""Plays patterns with several choices of flags, and prints each trace's bytes a step beside what they cost.

    bench/block_lengths.py --seed 7101 --patterns tidewater fast quiet --with "block-steps=64" "block-steps=256 rounded"

The costs are the whole run's seconds, the aggregators' processor seconds, the most private memory of one of them,
and the median time from when a block is due until it is saved.
"""

import argparse

from whole_run import measure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--patterns", nargs="+", default=["tidewater", "fast", "quiet"])
    parser.add_argument("--with", dest="choices", nargs="+", default=["block-steps=64", "block-steps=256"],
                        help="each is some flags of simulate, without their dashes")
    parser.add_argument("--ranks", type=int, default=98304)
    parser.add_argument("--regions", type=int, default=100)
    parser.add_argument("--steps", type=int, default=1024)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--laggard", default="build/laggard")
    args = parser.parse_args()
    shape = [f"--{name}={getattr(args, name)}" for name in ("ranks", "regions", "steps", "seed")]
    for pattern in args.patterns:
        for choice in args.choices:
            flags = [f"--{flag}" for flag in choice.split()]
            budget = [] if "budget" in choice else ["--budget=1TB"]
            run = measure(args.laggard, [f"--pattern={pattern}", *shape, *budget, *flags])
            aggregator = run["aggregator"]
            print(f"{pattern} {choice}: {run['bytes'] / args.steps:.0f} bytes a step, {run['seconds']:.1f} s,",
                  f"{aggregator['cpu_s']:.0f} s and {max(mb or 0 for mb in aggregator['private_mb'])} MB",
                  f"in {aggregator['processes']} aggregators, {run['coarser_steps']} coarser,",
                  f"saved in {run['due_to_saved_s']['median']:.2f} s", flush=True)


if __name__ == "__main__":
    main()
