"""Prints what NVIDIA's libraries in a PyTorch process say of themselves, to check src/paths/file_kind.cc against."""
import re
import subprocess
from pathlib import Path

import torch

INTERFACES = {"cuStreamSynchronize": "cu[A-Z]", "cudaStreamSynchronize": "cuda[A-Z]|__cuda",
              "ncclAllReduce": "p?nccl[A-Z]"}


def describe(path: str) -> None:
    elf = subprocess.run(["readelf", "-WdS", "--dyn-syms", path], capture_output=True, text=True).stdout
    functions = re.findall(r" I?FUNC +\w+ +\w+ +\d+ ([^@\s]+)", elf)
    print(Path(path).name, "soname", re.findall(r"soname: \[(.*)\]", elf), "functions", len(functions),
          "symbol table" if ".symtab" in elf else "stripped", [name[:40] for name in functions[:3]])
    for anchor, pattern in INTERFACES.items():
        if anchor in functions:
            others = [name[:40] for name in functions if not re.match(pattern, name)]
            print(f"  defines {anchor}; {len(others)} functions do not match {pattern}: {others[:4]}")


if __name__ == "__main__":
    matrix = torch.randn(512, 512, device="cuda")
    (matrix @ matrix).sum().item()
    for mapped in sorted(set(re.findall(r" (/\S*(?:nvidia|cuda)\S*)", Path("/proc/self/maps").read_text()))):
        if ".so" in mapped:
            describe(mapped)
        else:
            print("mapped", mapped)
