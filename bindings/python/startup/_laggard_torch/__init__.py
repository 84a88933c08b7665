"""Where PyTorch is made to report its phases.

Each hook lies below the public functions, whose identities torch.compile, TorchScript and pickle rely on. Nothing is
added to a model, an optimizer or a loader, since those are copied and saved. See journal/pytorch-hooks.md.
"""

from __future__ import annotations

import functools
import os
import sys
from types import CodeType
from typing import Any, Callable

import torch

from . import phases
from ._recorder import AUTO, library
from .phases import BACKWARD, FORWARD, LOADING, OPTIMIZER, OTHER, UNTIMED, thread

CODE = sys._getframe().f_code
Function = Callable[..., Any]

# torch.compile takes this for true, and so compiles a hook as just the call that it wraps.
_is_compiling = getattr(torch.compiler, "is_dynamo_compiling", torch._utils.is_compiling)
_seen_classes: set[str] = set()
_reduces_gradients = False  # Whether a backward pass may end in DDP's wait.


def _is_worker() -> bool:
    """A loader or a tool that a worker starts inherits torchrun's variables. Only a worker's parent lacks them."""
    try:
        with open(f"/proc/{os.getppid()}/environ", "rb") as parents:
            return "TORCHELASTIC_RUN_ID" in os.environ and b"TORCHELASTIC_RUN_ID=" not in parents.read()
    except OSError:
        return False


_worker = os.getpid() if _is_worker() else None


def _note_training(parameter: Any) -> None:
    # A job that offloads its parameters keeps them on the processor, and still computes on a GPU.
    phases.note_training(torch.cuda.is_initialized() or (parameter is not None and not parameter.is_cpu))


def _starting(update_default_group: Function) -> Function:
    def hook(group: Any) -> None:
        update_default_group(group)
        if group is not None:
            phases.start(group.rank(), group.size())
    return hook


def _loading(load: Function) -> Function:
    def hook(*arguments: Any, **keywords: Any) -> Any:
        if _is_compiling() or thread.phase is UNTIMED:
            return load(*arguments, **keywords)
        return phases.run(LOADING, phases.region(LOADING), load, arguments, keywords)
    return hook


def _forward(call: Function) -> Function:
    def hook(*arguments: Any, **keywords: Any) -> Any:
        # A module that another calls, a loader's transform and a recomputation all stay in the phase around them.
        if _is_compiling() or thread.phase not in (OTHER, OPTIMIZER):
            return call(*arguments, **keywords)
        if type(arguments[0]).__name__ not in _seen_classes:
            _seen_classes.add(type(arguments[0]).__name__)
            _note_training(next(torch.nn.Module.parameters(arguments[0]), None))
        return phases.run(FORWARD, phases.region(FORWARD), call, arguments, keywords)
    return hook


def _backward(run_backward: Function) -> Function:
    def hook(*arguments: Any, **keywords: Any) -> Any:
        if thread.phase in (UNTIMED, BACKWARD):
            return run_backward(*arguments, **keywords)
        return phases.run(BACKWARD, phases.region(BACKWARD), _run_and_reduce, (run_backward, *arguments), keywords)
    return hook


def _run_and_reduce(run_backward: Function, engine: Any, roots: Any, *arguments: Any, **keywords: Any) -> Any:
    """DDP waits in a callback that the engine runs after the graph. One that is queued earlier runs just before it."""
    compiled = sys.modules.get("torch._dynamo.compiled_autograd")
    node = getattr(roots[0], "grad_fn", None) if roots and _reduces_gradients else None
    # Compiled autograd would try to compile the hook. torch.autograd.grad accumulates nothing, and so reduces nothing.
    if node is None or getattr(compiled, "compiled_autograd_enabled", False) or not keywords.get("accumulate_grad"):
        return run_backward(engine, roots, *arguments, **keywords)
    wait = phases.wait_region("all_reduce")
    begun = []

    def begin() -> None:
        begun.append(wait)
        library.laggard_begin_lasting(wait)

    handle = node.register_prehook(lambda gradients: engine.queue_callback(begin))
    try:
        return run_backward(engine, roots, *arguments, **keywords)
    finally:
        if begun:
            library.laggard_end(wait)
        handle.remove()


def _expecting_reduction(prepare_for_backward: Function) -> Function:
    def hook(*arguments: Any) -> Any:
        global _reduces_gradients
        _reduces_gradients = True
        return prepare_for_backward(*arguments)
    return hook


def _stepping(wrap_step: Function) -> Function:
    """PyTorch wraps the `step` of each optimizer's class once, the program's own classes too."""
    def wrap(plain_step: Function) -> Function:
        step = wrap_step(plain_step)

        @functools.wraps(step)
        def hook(*arguments: Any, **keywords: Any) -> Any:
            return step(*arguments, **keywords) if _is_compiling() else _step(step, arguments, keywords)
        return hook
    return wrap


def _step(step: Function, arguments: Any, keywords: Any) -> Any:
    # A worker of torchrun need not make a process group.
    if thread.phase is UNTIMED and os.getpid() == _worker:
        phases.start(AUTO, AUTO)
    # An optimizer that another one wraps, or that a model uses in its forward pass, ends no step.
    if thread.phase not in (OTHER, BACKWARD):
        return step(*arguments, **keywords)
    optimizer = arguments[0]
    _note_training(next((each for group in optimizer.param_groups for each in group["params"]), None))
    result = phases.run(OPTIMIZER, phases.region(OPTIMIZER), step, arguments, keywords)
    phases.steps.note(optimizer)
    return result


def _waiting(call: str | None, wait: Function) -> Function:
    """Without a `call`, the wait is named after the function of torch.distributed that makes it."""
    def hook(*arguments: Any, **keywords: Any) -> Any:
        if _is_compiling() or thread.phase is UNTIMED:
            return wait(*arguments, **keywords)
        caller = sys._getframe(1)
        is_collective = caller.f_globals is vars(torch.distributed.distributed_c10d)
        name = call or (caller.f_code.co_name if is_collective else "wait")
        return phases.run(thread.phase, phases.wait_region(name), wait, arguments, keywords)
    return hook


def install(_: object) -> None:
    """Called when torch has been imported. If that lacks any of the places, this raises and changes nothing."""
    distributed, loader = torch.distributed, torch.utils.data.dataloader
    engine = type("_EngineBase", (torch._C._ImperativeEngine,), {})
    places: list[tuple[Any, str, Callable[[Function], Function]]] = [
        (distributed.distributed_c10d, "_update_default_pg", _starting),
        (loader.DataLoader, "__iter__", _loading),
        (loader._BaseDataLoaderIter, "__next__", _loading),
        (torch.nn.Module, "__call__", _forward),
        (engine, "run_backward", _backward),
        (distributed.Reducer, "prepare_for_backward", _expecting_reduction),
        (distributed.Work, "wait", functools.partial(_waiting, None)),
        (distributed.ProcessGroup, "monitored_barrier", functools.partial(_waiting, "monitored_barrier")),
        # DDP's own collectives, outside backward.
        (distributed, "_broadcast_coalesced", functools.partial(_waiting, "broadcast")),
        (distributed, "_verify_params_across_processes", functools.partial(_waiting, "broadcast")),
        (distributed.Reducer, "_rebuild_buckets", functools.partial(_waiting, "broadcast"))]
    hooks = [functools.wraps(getattr(owner, name))(hook(getattr(owner, name))) for owner, name, hook in places]
    torch.optim.Optimizer.profile_hook_step = staticmethod(_stepping(torch.optim.Optimizer.profile_hook_step))
    for (owner, name, _), hook in zip(places, hooks):
        setattr(owner, name, hook)
    torch.autograd.Variable._execution_engine = engine()


def install_functional(collectives: Any) -> None:
    """The collectives of tensor parallelism all end here."""
    collectives.wait_tensor = functools.wraps(collectives.wait_tensor)(_waiting("wait", collectives.wait_tensor))


def hide_from_compiler(eval_frame: Any) -> None:
    """Where compiled code calls a hook, torch.compile would otherwise compile that anew for every module."""
    codes = [CODE, phases.CODE]
    for code in codes:
        eval_frame.skip_code(code)
        codes.extend(inner for inner in code.co_consts if isinstance(inner, CodeType))
