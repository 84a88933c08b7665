"""An ordinary data-parallel training job with no Laggard calls, in which rank 2 can be given a problem.

    laggard run --out train.lag -- torchrun --nproc-per-node 4 examples/train.py --problem loader
"""

import argparse
import gc
import time

import torch
import torch.distributed as dist
from torch import nn

WIDTH, TOKENS, BATCH = 128, 32, 8
UNLUCKY_RANK = 2


class Sequences:
    def __init__(self, steps: int, problem: str | None) -> None:
        self.steps, self.problem = steps, problem

    def __len__(self) -> int:
        return self.steps * BATCH

    def __getitem__(self, index: int) -> torch.Tensor:
        if self.problem == "loader":
            time.sleep(0.005)  # A slow disk.
        return torch.randn(TOKENS * (4 if self.problem == "long" else 1), WIDTH)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--problem", choices=["loader", "long", "garbage"])
    parser.add_argument("--steps", type=int, default=100)
    options = parser.parse_args()

    dist.init_process_group("gloo")
    problem = options.problem if dist.get_rank() == UNLUCKY_RANK else None
    layer = nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, dropout=0, batch_first=True)
    model = nn.parallel.DistributedDataParallel(nn.TransformerEncoder(layer, 2))
    optimizer = torch.optim.AdamW(model.parameters())
    for step, batch in enumerate(torch.utils.data.DataLoader(Sequences(options.steps, problem), BATCH)):
        optimizer.zero_grad()
        nn.functional.mse_loss(model(batch), batch).backward()
        optimizer.step()
        if problem == "garbage" and step % 5 == 2:
            gc.collect()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
