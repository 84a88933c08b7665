"""A build whose floats would round otherwise is refused. codec_builds.sh shows that the usual flags are undone."""

import platform
import subprocess
from pathlib import Path

import pytest

HEADER = Path(__file__).parents[1] / "src/codec/plain_floats.h"
FLAGS = ["-ffast-math", "-Ofast", "-funsafe-math-optimizations", "-ffinite-math-only", "-freciprocal-math",
         "-fno-signed-zeros", "-fsingle-precision-constant"] + ["-mfpmath=387"] * (platform.machine() == "x86_64")


def compile_with(*flags):
    return subprocess.run(["g++", "-fsyntax-only", "-xc++", "-include", HEADER, *flags, "-"], input="",
                          capture_output=True, text=True)


@pytest.mark.parametrize("flag", FLAGS)
def test_the_codec_refuses_a_flag_that_changes_floats(flag):
    done = compile_with(flag)
    assert done.returncode != 0 and "would misread traces" in done.stderr


def test_the_codec_takes_flags_that_change_no_result():
    assert compile_with("-O3", "-fno-trapping-math", "-fno-math-errno").returncode == 0
