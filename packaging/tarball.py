"""Packs a build as a tarball that needs nothing but glibc. `make tarball` runs it in the build's conda environment.

The libraries of that environment go into lib/laggard, under names of their own: Python may already have loaded
another libstdc++ or libssl by the time that it loads the reader.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

CONDA = Path(sys.prefix).resolve()


def call(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def is_dynamic(path: Path) -> bool:
    if path.is_symlink() or not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def conda_libraries(binaries: list[Path]) -> dict[str, Path]:
    """All that the binaries load from the environment, by the name that they ask for."""
    listing = call("env", f"LD_LIBRARY_PATH={CONDA}/lib", "ldd", *binaries)
    found = {name: Path(path).resolve() for name, path in re.findall(r"(\S+) => (/.*) \(0x", listing)}
    return {name: path for name, path in found.items() if path.is_relative_to(CONDA)}


def private_name(name: str) -> str:
    return name.replace(".so", "-laggard.so", 1)


def relink(binary: Path, bundled: dict[str, Path], prefix: Path) -> None:
    renamed = [name for name in call("patchelf", "--print-needed", binary).split() if name in bundled]
    for name in renamed:
        call("patchelf", "--replace-needed", name, private_name(name), binary)
    folder = prefix / "lib" / "laggard" if renamed else binary.parent
    # Unlike RUNPATH, this comes before the LD_LIBRARY_PATH of a site's modules.
    call("patchelf", "--force-rpath", "--set-rpath", f"$ORIGIN/{os.path.relpath(folder, binary.parent)}", binary)


def copy_licences(libraries: set[Path], folder: Path) -> None:
    """Those of the bundled libraries, and of the ones that are only headers."""
    for record in (CONDA / "conda-meta").glob("*.json"):
        package = json.loads(record.read_text())
        is_bundled = any(CONDA / file in libraries for file in package["files"])
        licences = Path(package["extracted_package_dir"]) / "info" / "licenses"
        if is_bundled or package["name"] in ("cli11", "libboost-headers", "nlohmann_json"):
            own = folder / f"{package['name']}-{package['version']}"
            own.mkdir(parents=True)
            (own / "ABOUT").write_text(f"conda-forge's build {package['build']}, under {package['license']}\n")
            if licences.is_dir():
                shutil.copytree(licences, own, dirs_exist_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("tarball", type=Path)
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as stage:
        prefix = Path(stage) / "laggard"
        call("cmake", "--install", arguments.build, "--prefix", prefix, "--strip")
        binaries = list(filter(is_dynamic, prefix.rglob("*")))
        bundled = conda_libraries(binaries)
        (prefix / "lib" / "laggard").mkdir(exist_ok=True)
        for name, path in bundled.items():
            binaries.append(copy := prefix / "lib" / "laggard" / private_name(name))
            call(os.environ["STRIP"], "--strip-unneeded", path, "-o", copy)
            call("patchelf", "--set-soname", copy.name, copy)
        for binary in binaries:
            relink(binary, bundled, prefix)
        copy_licences(set(bundled.values()), prefix / "share" / "doc" / "laggard" / "licences")
        call("tar", "--create", "--gzip", "--owner=0", "--group=0", "--mode=go=u-w", "--file", arguments.tarball,
             "--directory", stage, prefix.name)


if __name__ == "__main__":
    main()
