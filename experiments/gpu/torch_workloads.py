"""usage: torch_workloads.py BLOCKS SECONDS NAME...

The PyTorch workloads, with the arguments and output of workloads.cu.
transformer: 12 layers of width 768, on 16 x 1,024 tokens. small_transformer: so small that the host is the limit.
convolution, compiled and nccl launch through cuDNN, Triton and NCCL. profiler uses PyTorch's own profiler.
"""
import ctypes
import os
import sys
import threading
import time
from collections.abc import Callable

import torch

Step = Callable[[], object]


def transformer(width: int, layers: int, batch: int, tokens: int) -> Step:
    model = torch.nn.Sequential(*(
        torch.nn.TransformerEncoderLayer(width, width // 64, 4 * width, 0., "gelu", batch_first=True, norm_first=True)
        for _ in range(layers))).cuda()
    optimizer = torch.optim.AdamW(model.parameters(), 1e-5, fused=True)
    inputs = torch.randn(batch, tokens, width, device="cuda")

    def step() -> object:
        with torch.autocast("cuda", torch.bfloat16):
            loss = model(inputs).square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        return loss.item()
    return step


def convolution() -> Step:
    layer = torch.nn.Conv2d(64, 64, 3).cuda()
    images = torch.randn(64, 64, 128, 128, device="cuda")
    return lambda: (layer(images).sum().backward(), torch.cuda.synchronize())


def compiled() -> Step:
    function = torch.compile(lambda values: (values.sin() * values).sum())
    values = torch.randn(1 << 26, device="cuda")
    return lambda: function(values).item()


def nccl() -> Step:
    """One rank sends to itself, which takes a real kernel of NCCL's."""
    torch.distributed.init_process_group("nccl", store=torch.distributed.HashStore(), rank=0, world_size=1)
    sent, received = torch.randn(2, 1 << 24, device="cuda")

    def step() -> None:
        for _ in range(10):
            torch.distributed.all_to_all([received], [sent.sin_()])
        torch.cuda.synchronize()
    return step


def profile() -> None:
    values = torch.ones(1 << 20, device="cuda")

    def launch(kernels: int) -> None:
        for _ in range(kernels):
            values.add_(1)
        torch.cuda.synchronize()
    launch(1000)
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profiler:
        launch(100)
    launch(10000)
    print(f"profiler saw={sum('elementwise' in event.name for event in profiler.events())} of=100 launched=11101")


def time_blocks(name: str, step: Step, blocks: int, seconds: float) -> None:
    for _ in range(10):
        step()
    steps = []
    for block in range(blocks):
        if library := os.environ.get("PROBE_SWITCH"):
            ctypes.CDLL(library).probe_enable(block % 2)
        step()
        edges = [time.monotonic_ns()]
        while edges[-1] - edges[0] < seconds * 1e9:
            step()
            edges.append(time.monotonic_ns())
        steps += list(zip(edges, edges[1:]))
        print(f"{name} step_us={(edges[-1] - edges[0]) / 1e3 / (len(edges) - 1):.3f}", flush=True)
    if prefix := os.environ.get("PROBE_RECORD"):
        with open(prefix + ".host", "w") as file:
            file.writelines(f"step {start} {end} {threading.get_native_id()} 0\n" for start, end in steps)


WORKLOADS: dict[str, Callable[[], Step]] = {
    "transformer": lambda: transformer(768, 12, 16, 1024), "small_transformer": lambda: transformer(256, 6, 8, 128),
    "convolution": convolution, "compiled": compiled, "nccl": nccl}

if __name__ == "__main__":
    for workload in sys.argv[3:]:
        if workload == "profiler":
            profile()
        else:
            time_blocks(workload, WORKLOADS[workload](), int(sys.argv[1]), float(sys.argv[2]))
