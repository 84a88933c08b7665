"""Runs codec_bench with accounts.patch. A set is NAME.npy with NAME.json beside it."""
import subprocess
from typing import Any

import numpy as np
from numpy.typing import NDArray


def bench(program: str, path: Any, facts: dict[str, Any], *flags: Any) -> tuple[float, float, NDArray[Any]]:
    """Bytes a step of values and of lists, and the accounts."""
    waits = ",".join(map(str, facts["wait_regions"]))
    text = subprocess.check_output([program, str(path), "--wait-regions", waits, "--alone", "--accounts",
                                    *map(str, flags)], text=True)
    rows = [line.split() for line in text.splitlines()]
    whole, values = float(rows[1][1]), float(rows[2][3])
    return values, whole - values, np.array([row[2:] for row in rows if row[0] == "account"], float)
