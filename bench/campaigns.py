#!/usr/bin/python3
"""Times campaigns and `diff --vs` through the command line and Python, and what recording from Python costs.

    bench/campaigns.py build/laggard FOLDER

The traces are simulated into FOLDER, and used again if they are there.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

SIZES = {"small": (64, 256), "large": (8192, 512)}  # Ranks and steps of each job.
JOBS = 5
CAMPAIGN = "import laggard, sys; laggard.Campaign(sys.argv[1:]).report()"
REGIONS = """
import laggard, time
laggard.init()
region, begin = laggard.region("a"), time.perf_counter()
for _ in range(1_000_000):
    with region:
        pass
print(f"{(time.perf_counter() - begin) * 1e3:.0f} ns")
"""


def seconds_of(*command: str | Path) -> str:
    begin = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return f"{time.monotonic() - begin:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("laggard", type=Path)
    parser.add_argument("folder", type=Path)
    arguments = parser.parse_args()
    laggard, folder = arguments.laggard.resolve(), arguments.folder
    folder.mkdir(exist_ok=True)
    os.environ["PYTHONPATH"] = str(laggard.parent / "python")
    for name, (ranks, steps) in SIZES.items():
        jobs = [folder / f"{name}{seed}.lag" for seed in range(JOBS)]
        for seed, job in enumerate(jobs):
            if not job.exists():
                subprocess.run([laggard, "simulate", "--pattern=tidewater", f"--ranks={ranks}", f"--steps={steps}",
                                f"--seed={seed + 41}", "--out", job], check=True, capture_output=True)
        print(f"{JOBS} jobs of {ranks} ranks and {steps} steps: one report {seconds_of(laggard, 'report', jobs[0])},",
              f"campaign {seconds_of(laggard, 'report', *jobs)},",
              f"in Python {seconds_of(sys.executable, '-c', CAMPAIGN, *jobs)},",
              f"stragglers {seconds_of(laggard, 'stragglers', *jobs)},",
              f"diff --vs {seconds_of(laggard, 'diff', *jobs[:3], '--vs', *jobs[3:])}")
    (trace := folder / "regions.lag").unlink(missing_ok=True)
    traced = [laggard, "run", "--out", trace, "--", sys.executable, "-c", REGIONS]
    print("A region in Python:", subprocess.run(traced, check=True, capture_output=True, text=True).stdout.strip())


if __name__ == "__main__":
    main()
