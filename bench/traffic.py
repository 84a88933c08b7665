#!/usr/bin/python3
"""What calls, bytes and partners add to a trace.

    bench/traffic.py run.lag...      # of these traces
    bench/traffic.py --ranks 32768   # of a mesh whose neighbours change at a regrid every 20 steps
"""

import argparse
import struct
import subprocess
import tempfile
from pathlib import Path

import numpy as np

HEADER_BYTES, TRAFFIC_FIELD = 56, 560
STEPS, REGRID_STEPS, WAIT = 240, 20, 32


def varint(data: bytes, at: int) -> tuple[int, int]:
    end = next(i for i in range(at, len(data)) if data[i] < 128) + 1
    return sum((byte & 127) << 7 * i for i, byte in enumerate(data[at:end])), end


def traffic_bytes(trace: bytes) -> int:
    total = record = 0
    while record < len(trace):
        manifest_bytes, body_bytes = struct.unpack_from("<II", trace, record + 16)
        at = record + HEADER_BYTES
        record = at + manifest_bytes + body_bytes
        while at < record - body_bytes:
            start = at
            key, at = varint(trace, at)
            value, after = varint(trace, at)
            at = {0: after, 1: at + 8, 2: after + value, 5: at + 4}[key & 7]
            total += at - start if key >> 3 == TRAFFIC_FIELD else 0
    return total


def show(name: str, path: Path) -> None:
    trace = path.read_bytes()
    added = traffic_bytes(trace)
    print(f"{name}: {len(trace) - added} bytes and {added} more, {added / (len(trace) - added):.1%}", flush=True)


def replay_mesh(laggard: str, ranks: int, folder: Path) -> None:
    def call(*words: object) -> str:
        return subprocess.run([laggard, *map(str, words)], check=True, capture_output=True, text=True).stdout

    times, near = folder / "times.npy", folder / "near.npy"
    call("simulate", "--pattern", "tidewater", "--ranks", ranks, "--steps", STEPS, "--out", folder / "first.lag")
    call("export", folder / "first.lag", "--out", times)
    random = np.random.default_rng(0)
    for share in 0, 0.01, 0.1, 1:
        # Six neighbours on a grid, which a regrid shifts by a few places for that share of the ranks.
        lists = np.arange(ranks)[:, None] + [-1024, -32, -1, 1, 32, 1024]
        eras = []
        for _ in range(STEPS // REGRID_STEPS):
            eras.append(lists % ranks)
            lists = lists + (random.random((ranks, 1)) < share) * random.integers(-2, 3, lists.shape)
        np.save(near, np.repeat(np.array(eras, np.int32), REGRID_STEPS, 0))
        trace = folder / f"{share}.lag"
        call("replay", times, "--wait-regions", "32-36", "--neighbours", f"{WAIT}={near}", "--out", trace)
        is_known = '"waited_for":[' in call("calls", trace, "--json")
        show(f"{share:.0%} of the ranks change, {'known' if is_known else 'unknown'}", trace)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("traces", type=Path, nargs="*")
    parser.add_argument("--ranks", type=int)
    parser.add_argument("--laggard", default="build/laggard")
    args = parser.parse_args()
    for path in args.traces:
        show(path.name, path)
    if args.ranks:
        with tempfile.TemporaryDirectory() as folder:
            replay_mesh(args.laggard, args.ranks, Path(folder))


if __name__ == "__main__":
    main()
