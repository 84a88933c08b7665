"""What tracing costs a DDP job on four ranks. Run it with a Python that has PyTorch.

`runs` alternates whole runs, traced and untraced, and so includes the tracer's own processes. `paired` puts the hooks
in and takes them out within one traced run, which is far less noisy.
"""

import argparse
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Any, Callable

import torch
import torch.distributed as dist
from torch import nn

WARM_UP_STEPS = 20


def switch_for(optimizer: Any) -> Callable[[bool], None]:
    engine, loader = torch.autograd.Variable._execution_engine, torch.utils.data.dataloader._BaseDataLoaderIter
    places = [(nn.Module, "__call__"), (type(optimizer), "step"), (type(engine), "run_backward"), (loader, "__next__"),
              (dist.Reducer, "prepare_for_backward"), (dist.Reducer, "_rebuild_buckets")]
    hooks = [getattr(owner, name) for owner, name in places]

    def switch(is_on: bool) -> None:
        for (owner, name), hook in zip(places, hooks):
            setattr(owner, name, hook if is_on else hook.__wrapped__)
    return switch


def rank(options: argparse.Namespace) -> None:
    dist.init_process_group("gloo")
    layer = nn.TransformerEncoderLayer(options.width, 4, 4 * options.width, dropout=0, batch_first=True)
    model = nn.parallel.DistributedDataParallel(nn.TransformerEncoder(layer, 2))
    optimizer = torch.optim.AdamW(model.parameters())
    data = [torch.randn(options.width // 4, options.width)] * 8 * (options.steps + WARM_UP_STEPS)
    batches = iter(torch.utils.data.DataLoader(data, 8))

    def step_s() -> float:
        start = time.monotonic()
        batch = next(batches)
        optimizer.zero_grad()
        nn.functional.mse_loss(model(batch), batch).backward()
        optimizer.step()
        return time.monotonic() - start

    for _ in range(WARM_UP_STEPS):
        step_s()
    if options.way == "runs":
        text = f"{1e3 * statistics.mean(step_s() for _ in range(options.steps)):.2f} ms a step"
    else:
        switch, order = switch_for(optimizer), random.Random(1)
        times: dict[bool, list[float]] = {False: [], True: []}
        for _ in range(options.steps // 2):
            for is_on in order.sample([False, True], 2):
                switch(is_on)
                times[is_on].append(step_s())
        gains = [1e6 * (on - off) for on, off in zip(times[True], times[False])]
        text = (f"{1e3 * statistics.median(times[False]):.2f} ms a step; the hooks add {statistics.median(gains):.0f} "
                f"us at the median, and {statistics.mean(gains):.0f} +- {statistics.stdev(gains) / len(gains)**.5:.0f}")
    if dist.get_rank() == 0:
        print(f"\nresult: {text}")
    dist.barrier()
    dist.destroy_process_group()


def launch(options: argparse.Namespace, is_traced: bool) -> None:
    with tempfile.TemporaryDirectory() as folder:
        tracer = [options.laggard, "run", "--out", f"{folder}/t.lag", "--"] if is_traced else []
        said = subprocess.check_output(
            [*tracer, sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1",
             f"--nproc-per-node={options.ranks}", *sys.argv], stderr=subprocess.STDOUT, text=True)
    lines = [line for line in said.splitlines() if line.startswith(("result:", "The tracer itself"))]
    print("traced  " if is_traced else "untraced", *lines, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("way", choices=["runs", "paired"])
    parser.add_argument("--laggard", default="build/laggard")
    for name, default in ("ranks", 4), ("width", 128), ("steps", 600), ("rounds", 4):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    if "RANK" in os.environ:
        return rank(options)
    for number in range(options.rounds):
        for is_traced in [True] if options.way == "paired" else [number % 2 == 1, number % 2 == 0]:
            launch(options, is_traced)


if __name__ == "__main__":
    main()
