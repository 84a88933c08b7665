"""Runs clang-tidy on one file, unless it has passed before with the same inputs, in any clone.

    tidy_once.py BUILD_FOLDER [OPTION...] FILE

It is run from the clone's top. Only passes are remembered, each as an empty file that is named after its key.
"""

import hashlib
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "laggard-ci", "tidy")


def invocations_of(tidy: list[str], file: Path) -> list[list[str]]:
    """The front end's arguments, once for each way in which the file is built.

    Only clang-tidy knows whose flags it borrows for a file outside the build. So it is asked, with the file's text
    replaced by nothing.
    """
    asking = [f"--extra-arg={word}" for word in ("-v", "-Xclang", "-remap-file", "-Xclang", f"{file};/dev/null")]
    said = subprocess.run([*tidy, *asking, file], capture_output=True, text=True).stderr
    lines = [shlex.split(line)[1:] for line in re.findall(r"^clang Invocation:\n(.*)", said, re.MULTILINE)]
    return [[word for word in line if word not in ("-v", "-remap-file", f"{file};/dev/null")] for line in lines]


def key_of(tidy: list[str], file: Path, build: Path) -> str | None:
    """A hash of the tool, its configuration, the flags, and the text of the file with all that it includes.

    A file that cannot be preprocessed has none.
    """
    tool = Path(shutil.which(tidy[0]) or tidy[0]).resolve()
    parts = [Path(__file__).read_bytes(), f"{tool} {tool.stat().st_size} {tool.stat().st_mtime_ns}".encode(),
             subprocess.check_output([*tidy, "--dump-config", file])]
    if not (invocations := invocations_of(tidy, file)):
        return None
    for words in invocations:
        # This keeps comments and macros, which checks read. It defines __clang_analyzer__, as clang-tidy does.
        text = subprocess.run([tool.with_name("clang"), *words, "-E", "-frewrite-includes", "-setup-static-analyzer"],
                              capture_output=True)
        if text.returncode != 0:
            return None
        parts += [shlex.join(words).encode(), text.stdout]
    whole = b"\0".join(parts)
    for folder, name in (build, b"<build>"), (Path.cwd(), b"<clone>"):
        whole = re.sub(re.escape(bytes(folder)) + rb"(?![\w.-])", name, whole)
    return hashlib.sha256(whole).hexdigest()


def main(build: Path, options: list[str], file: Path) -> int:
    tidy = ["clang-tidy", "-p", str(build), "--quiet", *options]
    key = key_of(tidy, file, build)
    if key and (PASSES / key).exists():
        print(f"{file} has passed before, with the same inputs.")
        return 0
    if subprocess.run([*tidy, file]).returncode != 0:
        return 1
    # Someone may have edited a file meanwhile, and then it is not known which text has passed.
    if key and key == key_of(tidy, file, build):
        PASSES.mkdir(parents=True, exist_ok=True)
        (PASSES / key).touch()
    return 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), sys.argv[2:-1], Path(sys.argv[-1]).absolute()))
