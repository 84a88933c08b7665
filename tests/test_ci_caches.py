"""CI's caches are shared between clones, and never give a result for other inputs. Each test has a tiny clone."""

import json
import os
import shutil
import subprocess

import pytest
from under_test import SOURCE

REMEMBERED = "has passed before"
FAULT = "int* none() { return 0; }"
FILES = {
    ".clang-tidy": "Checks: '-*,modernize-use-nullptr,bugprone-macro-parentheses'\n"
                   "WarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n",
    "include/value.h": "inline int value() { return 1; }\n",
    "include/excused.h": "inline int* excused() { return 0; }  // NOLINT\n",
    "include/analyzed.h": "",
    "outside/borrower.cc": '#include "../src/main.cc"\n',
    "src/main.cc": f"""#include "value.h"
#include "excused.h"
#ifdef __clang_analyzer__
#include "analyzed.h"
#endif
#if defined(FAULTY) || __has_include("optional.h") || LAGGARD_SHARD == 1
{FAULT}
#endif
#ifndef MORE
#define MORE 0
#endif
typedef int Number;
Number undeclared;
int main() {{ return value() + MORE; }}
""",
}


class Clone:
    def __init__(self, top, build="build"):
        self.top, self.build = top, top / build
        self.variables = {**os.environ, "XDG_CACHE_HOME": str(top.parent / "cache")}
        shutil.copytree(SOURCE / ".ci", top / ".ci")
        for name, text in FILES.items():
            self.write(name, text)
        self.build.mkdir()
        self.configure([])
        subprocess.run("git init -q && git add src outside", shell=True, cwd=top, check=True)

    def write(self, name, text):
        (self.top / name).parent.mkdir(exist_ok=True)
        (self.top / name).write_text(text)

    def configure(self, *ways):
        """The source is built once with each list of flags."""
        source = f"{self.top}/src/main.cc"
        self.commands = [["/usr/bin/c++", f"-I{self.top}/include", f"-I{self.build}", *flags, "-c", source]
                         for flags in ways]
        (self.build / "compile_commands.json").write_text(json.dumps(
            [{"directory": str(self.build), "file": source, "arguments": words} for words in self.commands]))

    def tidy(self, file="src/main.cc", **variables):
        done = subprocess.run([self.top / ".ci/tidy", self.build.name, file], capture_output=True, text=True,
                              env=self.variables | variables)
        return "failed" if done.returncode else "remembered" if REMEMBERED in done.stdout else "passed"

    def compile_and_run(self):
        """The program's exit status, and whether its object came from the cache."""
        log = self.build / "ccache.log"
        log.unlink(missing_ok=True)
        subprocess.run([self.top / ".ci/cached", *self.commands[0], "-o", "main.o"], cwd=self.build, check=True,
                       env=self.variables | {"CCACHE_STATSLOG": str(log)})
        status = subprocess.run("c++ main.o && ./a.out", shell=True, cwd=self.build).returncode
        return status, "cache_hit" in log.read_text()


@pytest.fixture
def clone(tmp_path):
    return Clone(tmp_path / "first")


@pytest.mark.parametrize("file", ["src/main.cc", "outside/borrower.cc"])
def test_a_pass_holds_in_another_clone_and_build_folder(clone, tmp_path, file):
    assert clone.tidy(file) == "passed"
    assert Clone(tmp_path / "second", "build-lint").tidy(file) == "remembered"


CHANGES = {
    "source": lambda clone: clone.write("src/main.cc", FILES["src/main.cc"] + FAULT),
    "header": lambda clone: clone.write("include/value.h", FILES["include/value.h"] + FAULT),
    "comment": lambda clone: clone.write("include/excused.h", FILES["include/excused.h"].replace("NOLINT", "")),
    "unused macro": lambda clone: clone.write("include/value.h", FILES["include/value.h"] + "#define TWICE(x) x * 2"),
    "header for the analyzer": lambda clone: clone.write("include/analyzed.h", FAULT),
    "header that hides another": lambda clone: clone.write("src/value.h", FILES["include/value.h"] + FAULT),
    "header that is only looked for": lambda clone: clone.write("include/optional.h", ""),
    "missing header": lambda clone: (clone.top / "include/value.h").unlink(),
    "definition": lambda clone: clone.configure(["-DFAULTY"]),
    "other flag": lambda clone: clone.configure(["-Werror=missing-variable-declarations"]),
    "configuration": lambda clone: clone.write(".clang-tidy", FILES[".clang-tidy"].replace("-*,", "-*,modernize-*,")),
}


@pytest.mark.parametrize("file", ["src/main.cc", "outside/borrower.cc"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_of_any_input_is_checked_and_no_failure_is_remembered(clone, change, file):
    assert clone.tidy(file) == "passed"
    CHANGES[change](clone)
    assert [clone.tidy(file), clone.tidy(file)] == ["failed", "failed"]


def test_each_way_of_building_a_file_counts(clone):
    clone.configure([], ["-DSOUND"])
    assert clone.tidy() == "passed"
    clone.configure([], ["-DFAULTY"])
    assert clone.tidy() == "failed"


def test_each_shard_passes_for_itself(clone):
    assert [clone.tidy(SHARD="0/2"), clone.tidy(SHARD="1/2")] == ["passed", "failed"]


def stand_in_for_tidy(clone, script):
    """A PATH whose clang-tidy runs that script before each real check."""
    real = os.path.realpath(shutil.which("clang-tidy"))
    clone.write("tools/clang-tidy", f'#!/bin/sh\ncase "$*" in *remap-file*|*dump-config*) ;; *) {script} ;; esac\n'
                                    f'exec {real} "$@"\n')
    (clone.top / "tools/clang-tidy").chmod(0o755)
    (clone.top / "tools/clang").symlink_to(os.path.join(os.path.dirname(real), "clang"))
    return f"{clone.top}/tools:{os.environ['PATH']}"


def test_another_tool_checks_again(clone):
    path = stand_in_for_tidy(clone, "true")
    assert [clone.tidy(), clone.tidy(PATH=path), clone.tidy(PATH=path)] == ["passed", "passed", "remembered"]


def test_a_text_that_is_mended_during_its_check_has_not_passed(clone):
    clone.write("mended.cc", FILES["src/main.cc"])
    path = stand_in_for_tidy(clone, "[ ! -e mended.cc ] || mv mended.cc src/main.cc")
    for expected in "passed", "failed":
        CHANGES["source"](clone)
        assert clone.tidy(PATH=path) == expected


def test_an_object_serves_another_clone(clone, tmp_path):
    assert clone.compile_and_run() == (1, False)
    assert Clone(tmp_path / "second").compile_and_run() == (1, True)


@pytest.mark.parametrize("change", [
    lambda clone: clone.write("include/value.h", "inline int value() { return 2; }"),
    lambda clone: clone.write("src/value.h", "inline int value() { return 2; }"),
    lambda clone: clone.configure(["-DMORE=1"]),
], ids=["header", "header that hides another", "definition"])
def test_an_object_is_compiled_again_when_an_input_changes(clone, change):
    clone.compile_and_run()
    change(clone)
    assert clone.compile_and_run() == (2, False)


def test_an_object_that_holds_its_clones_path_serves_no_other(clone, tmp_path):
    for each in clone, Clone(tmp_path / "second"):
        each.configure([f'-DMORE=sizeof("{each.top}")'])
        assert each.compile_and_run() == ((2 + len(str(each.top))) % 256, False)
