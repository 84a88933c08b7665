#!/usr/bin/env python3
"""Compares CUPTI with a hook on the driver, on a real GPU. It changes none of the GPU's settings."""
import argparse
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from statistics import mean, median

import book

HERE = Path(__file__).resolve().parent
NATIVE = ["stencil", "short", "graph", "syncs"]
TRANSFORMERS = ["transformer", "small_transformer"]
ROUNDS = 5
TIME_LIMIT_S = 60
PLANTED = [("sync", "none"), ("sync", "kernel"), ("sync", "hidden"), ("overlap", "kernel"), ("spin", "none"),
           ("spin", "kernel"), ("spin", "host"), ("graph", "kernel")]
HOOK, CUPTI = str(Path("libhook.so").resolve()), str(Path("libcupti_probe.so").resolve())
PROBES: dict[str, dict[str, str]] = {
    "none": {}, "hook": {"LD_PRELOAD": HOOK}, "cupti": {"CUDA_INJECTION64_PATH": CUPTI},
    "cupti_graphs": {"CUDA_INJECTION64_PATH": CUPTI, "PROBE_MODE": "graphs"},
    "cupti_idle": {"CUDA_INJECTION64_PATH": CUPTI, "PROBE_MODE": "idle"},
    "both": {"LD_PRELOAD": HOOK, "CUDA_INJECTION64_PATH": CUPTI}}


def build() -> None:
    nvcc = ["nvcc", "-std=c++20", "-O2", "-arch=sm_90"]
    commands = [
        ["g++", "-std=c++20", "-O2", "-fPIC", "-shared", "-fvisibility=hidden", "-ftls-model=initial-exec",
         f"{HERE}/hook/entry_points.cc", f"{HERE}/hook/timing.cc", "-o", HOOK],
        [*nvcc, "-x", "c++", "-shared", "-cudart=none", "-Xcompiler=-fPIC", f"{HERE}/cupti_probe.cu",
         "-l:libcupti.so.13", "-o", CUPTI],
        *([*nvcc, f"{HERE}/{program}.cu", "-o", program] for program in ("workloads", "planted"))]
    compilers = [subprocess.Popen(command) for command in commands]
    if any([compiler.wait() for compiler in compilers]):
        sys.exit("The build failed.")


def workload(names: list[str], blocks: int, seconds: float) -> list[str]:
    is_native = names[0] in [*NATIVE, "calls", "fork", "exit", "_exit"]
    program = ["./workloads"] if is_native else [sys.executable, f"{HERE}/torch_workloads.py"]
    return [*program, str(blocks), str(seconds), *names]


def run(probe: str, command: list[str], **variables: str) -> str:
    """Returns the command's output, which also goes to runs.log. A failure is printed and not hidden."""
    done = subprocess.run(["timeout", "-k", "2", str(TIME_LIMIT_S), "env",
                           *(f"{name}={value}" for name, value in {**PROBES[probe], **variables}.items()), *command],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    with open("runs.log", "a") as log:
        log.write(f"$ {probe} {' '.join(command)}: status {done.returncode}\n{done.stdout}")
    if done.returncode or "cupti failed" in done.stdout:
        print(f"FAILED with status {done.returncode}: {probe} {command[1:]}: {done.stdout[-400:]}")
    return done.stdout


def figures(output: str) -> dict[str, list[float]]:
    """Reads lines such as `stencil step_us=12.5`."""
    found = defaultdict(list)
    for line in output.splitlines():
        for name, value in re.findall(r"(\w+)=([\d.]+)(?: |$)", line):
            found[f"{line.split()[0]} {name}"].append(float(value))
    return found


def spread(values: list[float], form: str) -> str:
    return f"{median(values):{form}} ({min(values):{form}} to {max(values):{form}})" if values else "none"


def cost_of(probes: list[str], command: list[str]) -> None:
    """Runs fresh processes in turn. Every other round goes backwards, so that a drift favours no probe."""
    outputs: dict[str, str] = defaultdict(str)
    for number in range(ROUNDS):
        for probe in reversed(probes) if number % 2 else probes:
            outputs[probe] += run(probe, command)
    untraced = figures(outputs["none"])
    for probe in probes:
        for name, values in figures(outputs[probe]).items():
            if name.endswith("step_us"):
                percents = [100 * (value / median(untraced[name]) - 1) for value in values]
                print(f"{probe} {name} {median(values):.1f}: {spread(percents, '+.2f')} %")
            else:
                print(probe, name, spread(values, ".4g"))


def cost() -> None:
    cost_of(["none", "hook", "cupti", "cupti_graphs", "cupti_idle"], workload([*NATIVE, "calls"], 1, .4))


def training_cost() -> None:
    cost_of(["none", "hook", "cupti"], workload(TRANSFORMERS, 1, 1.5))


def paired_cost() -> None:
    """Switches a probe within one process. That is less noisy, but misses what a probe costs while it is off."""
    for probe, library in (("hook", HOOK), ("cupti", CUPTI)):
        for names, seconds in ((NATIVE, .05), (TRANSFORMERS, .2)):
            for name, blocks in figures(run(probe, workload(names, 41, seconds), PROBE_SWITCH=library)).items():
                if name.endswith("step_us"):
                    percents = [100 * (2 * on / (before + after) - 1)
                                for before, on, after in zip(blocks[::2], blocks[1::2], blocks[2::2])]
                    print(f"{probe} {name} {median(blocks[::2]):.1f}: {spread(percents, '+.2f')} %,",
                          f"mean {mean(percents):+.2f} %")


def truth() -> None:
    """Both probes watch one run. The hook then runs alone, since CUPTI may lengthen what the hook times."""
    for name in [*NATIVE, *TRANSFORMERS, "convolution", "compiled", "nccl"]:
        both, alone = Path(f"records/{name}"), Path(f"records/{name}-alone")
        for probe, prefix in (("both", both), ("hook", alone)):
            run(probe, workload([name], 1, 1.5), PROBE_RECORD=str(prefix), NCCL_SOCKET_IFNAME="lo")
        if not all(Path(path).exists() for path in (f"{both}.cupti", f"{both}.host", f"{alone}.host")):
            continue
        kernels = book.lengths_ns(book.read(both, "cupti"), "compute", "collective")
        print(f"{name}: CUPTI has {sum(map(len, kernels.values()))} kernels of {len(kernels)} names")
        for prefix in (both, alone):
            compare_kernels(kernels, book.read(prefix, "hook"))
        for source in ("cupti", "hook"):
            print(f"  {source} ms a step:", rounded(book.step_ms(book.ranks_of(both, source)[0])))


def compare_kernels(kernels: dict[str, list[int]], hook: list[book.Interval]) -> None:
    launches = {name: sum(counts) for name, counts in book.lengths_ns(hook, "launches").items()}
    estimates = book.estimated_ns(hook)
    # Two runs differ in their counts, so the truth is the hook's count at CUPTI's mean.
    true = {name: launches[name] * mean(lengths) for name, lengths in kernels.items() if name in estimates}
    print(f"  hook has {sum(launches.values())} launches, and no sample of {len(kernels.keys() - true.keys())} names")
    if true:
        print(f"    their time is off by {sum(estimates[name] for name in true) / sum(true.values()) - 1:+.1%};",
              "the largest (us, error):", [f"{mean(kernels[name]) / 1e3:.1f} {estimates[name] / true[name] - 1:+.1%}"
                                           for name in sorted(true, key=lambda name: -true[name])[:5]])


def rounded(kinds: dict[str, float]) -> str:
    return " ".join(f"{kind} {ms:.3f}" for kind, ms in sorted(kinds.items()))


def planted() -> None:
    for shape, fault in PLANTED:
        prefix = Path(f"records/planted-{shape}-{fault}")
        run("both", ["./planted", shape, fault, "150"], PROBE_RECORD=str(prefix), PROBE_RANKS_ARE_THREADS="1",
            CUDA_DEVICE_MAX_CONNECTIONS="32")
        if not Path(f"{prefix}.host").exists():
            continue
        cupti, hook = book.ranks_of(prefix, "cupti"), book.ranks_of(prefix, "hook")
        for rank in cupti:
            full, few = book.step_ms(cupti[rank]), book.step_ms(hook[rank])
            chemistry = [mean(book.lengths_ns(intervals, kind).get("chemistry", [0])) / 1e6
                         for intervals, kind in ((cupti[rank], "compute"), (hook[rank], "sample"))]
            print(f"{shape} {fault} rank {rank}: wall {full['wall']:.3f}; by CUPTI and by the hook, work",
                  f"{full['work']:.3f} {few['work']:.3f} ({few['work'] / full['work'] - 1:+.1%}),",
                  f"chemistry {chemistry[0]:.3f} {chemistry[1]:.3f}")


def harm() -> None:
    for name in ("fork", "exit", "_exit", "profiler"):
        for probe in ("none", "hook", "cupti"):
            start = time.monotonic()
            output = run(probe, workload([name], 1, 0))
            print(f"{name}, {probe}, {time.monotonic() - start:.1f} s:",
                  "; ".join(line[:200] for line in output.splitlines() if not line.startswith("process")))


def clocks() -> None:
    """What NVML says of an idle GPU and of two busy ones, and what a question costs."""
    import pynvml
    pynvml.nvmlInit()
    gpu = pynvml.nvmlDeviceGetHandleByIndex(0)
    questions: dict[str, Callable[[], object]] = {
        "clock_mhz": lambda: pynvml.nvmlDeviceGetClockInfo(gpu, pynvml.NVML_CLOCK_SM),
        "reasons": lambda: pynvml.nvmlDeviceGetCurrentClocksEventReasons(gpu),
        "watts": lambda: pynvml.nvmlDeviceGetPowerUsage(gpu) // 1000,
        "busy_percent": lambda: pynvml.nvmlDeviceGetUtilizationRates(gpu).gpu,
        "power_capped_ms": lambda: pynvml.nvmlDeviceGetViolationStatus(gpu, 0).violationTime // 10**6}
    for command in (["sleep", "1"], workload(["stencil"], 1, 3), workload(["transformer"], 1, 5)):
        answers, costs_us = defaultdict(list), defaultdict(list)
        with subprocess.Popen(command) as program:
            while program.poll() is None:
                for name, ask in questions.items():
                    start = time.monotonic()
                    try:
                        answers[name].append(ask())
                    except pynvml.NVMLError as error:
                        answers[name].append(f"({error})")
                    costs_us[name].append((time.monotonic() - start) * 1e6)
                time.sleep(.4)
        for name in questions:
            print(f"  {name}, in {spread(costs_us[name], '.0f')} us:", *answers[name])


def libraries() -> None:
    print(run("none", ["nvidia-smi", "--query-gpu=name,driver_version,power.limit", "--format=csv"]))
    print(run("none", [sys.executable, f"{HERE}/libraries.py"]))


PARTS = {part.__name__: part for part in (build, libraries, harm, planted, truth, clocks, cost, training_cost,
                                          paired_cost)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog="It writes its files to the current folder.")
    parser.add_argument("parts", nargs="*", default=PARTS, help=f"any of {', '.join(PARTS)}; by default, all")
    os.makedirs("records", exist_ok=True)
    for chosen in parser.parse_args().parts:
        print(f"== {chosen}, at {time.strftime('%T')}", flush=True)
        PARTS[chosen]()
