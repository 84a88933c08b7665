"""Lets pip build the C++ reader and the recorder, from the source tree around this folder, into the package."""

import os
import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).resolve().parents[2]


class BuildReader(build_ext):
    def run(self) -> None:
        build, jobs = Path(self.build_temp), str(len(os.sched_getaffinity(0)))
        subprocess.run(["cmake", "-S", str(ROOT), "-B", str(build), "-DLAGGARD_TESTS=OFF"], check=True)
        subprocess.run(["cmake", "--build", str(build), "--target", "laggard_python", "-j", jobs], check=True)
        for name in ("libreader.so", "laggard-analyst", "liblaggard.so.1", "libtermination.so"):
            shutil.copy(build / "python/laggard" / name, Path(self.build_lib) / "laggard")


setup(ext_modules=[Extension("laggard.libreader", sources=[])], cmdclass={"build_ext": BuildReader})
