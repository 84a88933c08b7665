"""Training jobs with no Laggard calls, for two ranks: torch_jobs.py JOB... Each writes its results to RANK.json."""

import copy
import io
import json
import os
import subprocess
import sys
import threading
import time

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel as DDP
from torch.utils.data import DataLoader

RANK = int(os.environ.get("RANK", 0))
STEPS = 4
PAUSE_S = 0.25
WIDTH = 8


class Model(nn.Module):
    """torch.compile would skip a DDP model that had no code of the program's own."""

    def __init__(self, *layers):
        super().__init__()
        self.layers = nn.Sequential(*layers)

    def forward(self, inputs):
        return self.layers(inputs)


def small(*more):
    return Model(nn.Linear(WIDTH, WIDTH), *more, nn.Tanh(), nn.Linear(WIDTH, WIDTH))


def batch():
    return torch.randn(4, WIDTH)


def sgd(model):
    return torch.optim.SGD(model.parameters(), 0.1)


def weights(model):
    return [each.tolist() for each in model.parameters()]


def train(model, optimizer=None, batches=None):
    optimizer = optimizer or sgd(model)
    for inputs in batches or (batch() for _ in range(STEPS)):
        optimizer.zero_grad()
        model(inputs).square().mean().backward()
        optimizer.step()
    return model


def late():
    """Rank 0 has gone past this place before rank 1 begins its pause, so it waits however busy the machine is."""
    late.calls = getattr(late, "calls", 0) + 1
    if RANK == 0:
        return open(f"passed{late.calls}", "w").close()
    while not os.path.exists(f"passed{late.calls}"):
        time.sleep(0.01)
    time.sleep(PAUSE_S)


class LateInBackward(nn.Module):
    def forward(self, inputs):
        inputs.register_hook(lambda gradient: late())
        return inputs


def waits():
    model = DDP(small(nn.BatchNorm1d(WIDTH), LateInBackward()))
    optimizer = sgd(model)
    for _ in range(STEPS):
        late()
        model(batch()).sum().backward()
        late()
        dist.all_reduce(batch())
        late()
        dist.barrier(async_op=True).wait()
        optimizer.step()


class Transformed:
    """Its items run a module and an optimizer, in whichever process loads them."""

    def __len__(self):
        return STEPS

    def __getitem__(self, index):
        return train(small(), batches=[batch()])(batch()).detach()


def loaders():
    return [weights(train(DDP(small()), batches=DataLoader(Transformed(), None, **options)))
            for options in [{}, *({"num_workers": 1, "multiprocessing_context": way} for way in ("fork", "spawn"))]]


def two_optimizers():
    models = [DDP(small()), DDP(small())]
    optimizers = list(map(sgd, models))
    for _ in range(STEPS):
        for model, optimizer in zip(models, optimizers):
            train(model, optimizer, [batch()])
    return list(map(weights, models))


def accumulation():
    from torch.distributed.optim import ZeroRedundancyOptimizer
    model = DDP(small())
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW)
    schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1)
    for _ in range(STEPS):
        with model.no_sync():
            for _ in range(2):
                model(batch()).sum().backward()
        model(batch()).sum().backward()
        optimizer.step()
        schedule.step()
    return weights(model)


def exceptions():
    def fail(*arguments):
        raise KeyError("planted")

    model = small()
    optimizer = sgd(model)

    def in_backward():
        loss = model(batch()).sum()
        loss.register_hook(fail)
        loss.backward()

    caught = []
    for attempt in (lambda: model(torch.ones(1)), in_backward, lambda: optimizer.step(fail),
                    lambda: next(iter(DataLoader([1], collate_fn=fail)))):
        try:
            attempt()
        except (KeyError, RuntimeError) as error:
            caught.append(str(error))
    time.sleep(PAUSE_S)
    return caught, weights(train(DDP(model), optimizer))


def copies():
    """What saves, copies, scripts, traces, exports or recomputes a model, or runs it on another thread."""
    from torch.utils.checkpoint import checkpoint
    model, inputs, file = train(DDP(small(), static_graph=True)).module, batch(), io.BytesIO()
    torch.save((model, sgd(model), DataLoader([1])), file)
    assert b"laggard" not in file.getvalue()
    model = copy.deepcopy(model)
    forms = [torch.jit.script(model), torch.jit.trace(model, inputs), torch.fx.symbolic_trace(model),
             torch.export.export(model, (inputs,)).module(), torch.func.grad(lambda x: model(x).sum())]
    checkpoint(model, inputs.clone().requires_grad_(), use_reentrant=True).sum().backward()
    other = threading.Thread(target=train, args=[small()])
    other.start()
    other.join()
    with torch.profiler.profile() as profile:
        model(inputs)
    return [form(inputs).tolist() for form in forms], len(profile.events())


class Breaking(nn.Module):
    def forward(self, inputs):
        torch._dynamo.graph_break()
        return inputs + 1


def compiled():
    """The compiler must make the same graphs as it does untraced."""
    graphs = []

    def backend(graph, inputs):
        graphs.append([node.name for node in graph.graph.nodes])
        return torch._dynamo.lookup_backend("aot_eager")(graph, inputs)

    whole = train(torch.compile(DDP(small()), backend=backend))
    assert graphs
    kinds = [nn.ReLU, nn.GELU, nn.SiLU, nn.ELU, nn.Mish, nn.SELU, nn.CELU, nn.Sigmoid, nn.Softplus, nn.Softsign]
    outputs = [torch.compile(small(Breaking(), *(kind() for kind in kinds)), backend=backend)(batch())]
    inner = small()
    outputs.append(torch.compile(inner, backend=backend, fullgraph=True)(batch()))

    @torch.compile(backend=backend, fullgraph=True)
    def reduce(inputs):
        result = inner(inputs).detach()
        dist.all_reduce(result)
        return result

    return weights(whole), [each.tolist() for each in (*outputs, reduce(batch()))], graphs


def compiled_step():
    model = DDP(small())
    optimizer = torch.optim.Adam(model.parameters())

    @torch.compile(backend="aot_eager")
    def step(inputs):
        model(inputs).sum().backward()
        optimizer.step()
        optimizer.zero_grad()

    for _ in range(STEPS):
        step(batch())
    return weights(model), dict(torch._dynamo.utils.counters["stats"])


def sharded():
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard
    model = train(fully_shard(small(), mesh=init_device_mesh("cpu", (2,))))
    return [each.full_tensor().tolist() for each in model.parameters()]


def on_device():
    """Meta tensors stand in for a GPU's, and rank 0's sleep for its wait inside `loss.item()`."""
    model = small().to("meta")
    optimizer = sgd(model)
    for inputs in DataLoader([batch()] * 10 * STEPS, None):
        train(model, optimizer, [inputs.to("meta")])
        time.sleep(0.05 if RANK == 0 else 0.01)
        dist.barrier()


def own_steps():
    import laggard
    model = DDP(small())
    optimizer = sgd(model)
    laggard.step()
    for _ in range(STEPS - 1):
        with laggard.region("epoch"):
            train(model, optimizer)
        laggard.step()


def failing_once():
    train(DDP(small()))
    dist.barrier()
    if os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
        raise KeyError("planted") if RANK == 1 else time.sleep(600)


def spawned(rank):
    dist.init_process_group("gloo", f"file://{os.getcwd()}/store", rank=rank, world_size=2)
    train(DDP(small()))
    dist.barrier()
    dist.destroy_process_group()


def main(jobs):
    if jobs == ["spawn"]:
        return torch.multiprocessing.spawn(spawned, nprocs=2)
    if jobs == ["tool"]:
        return train(small())
    if jobs == ["no_group"]:
        if RANK == 0:
            subprocess.run([sys.executable, __file__, "tool"], check=True)
        late()  # Otherwise rank 1 would be so far ahead that the clock would cut the run.
        return train(small())
    if "OWN_SET_UP" in os.environ:
        import laggard
        laggard.init()
    torch.manual_seed(RANK)
    # torchrun's own store keeps the addresses of an earlier attempt, to which gloo would then try to connect.
    store = f"file://{os.getcwd()}/store{os.getppid()}-{os.environ['TORCHELASTIC_RESTART_COUNT']}"
    dist.init_process_group("gloo", store, rank=RANK, world_size=2)
    with open(f"{RANK}.json", "w") as results:
        json.dump([globals()[job]() for job in jobs], results)
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1:])
