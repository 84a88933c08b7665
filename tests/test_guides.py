"""The commands in the manual's `console` blocks run, and print what its `expect` comments say."""

import os
import re

import pytest
from applications import call
from under_test import BUILD, SOURCE, TORCH, unsanitized

pytestmark = unsanitized

GUIDES = [page for page in sorted((SOURCE / "docs").glob("*.md")) if "```console" in page.read_text()]
SESSION = re.compile(r"((?:<!-- expect: [^\n]* -->\n+)*)```console\n(.*?)```", re.DOTALL)
# What a reader's machine has already: an ordinary user, and cores enough.
OPEN_MPI = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1", "OMPI_MCA_btl": "self,vader",
            "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_hwloc_base_binding_policy": "none"}


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    """The variables that docs/install.md has a user set."""
    prefix = tmp_path_factory.mktemp("installed")
    call("cmake", "--install", BUILD, "--prefix", prefix)
    return {"PATH": f"{prefix}/bin:/usr/bin:{os.environ['PATH']}", "PYTHONPATH": f"{prefix}/lib/python3/dist-packages",
            "PKG_CONFIG_PATH": str(next(prefix.rglob("laggard.pc")).parent), "CMAKE_PREFIX_PATH": str(prefix)}


@pytest.mark.parametrize("page", GUIDES, ids=[page.stem for page in GUIDES])
def test_commands_run(page, tmp_path, installed, request):
    if "-- torchrun" in page.read_text():
        request.getfixturevalue("torch")
        installed = {**installed, "PATH": f"{installed['PATH']}:{TORCH}"}
    (tmp_path / "examples").symlink_to(SOURCE / "examples")
    for comments, session in SESSION.findall(page.read_text()):
        script = "\n".join(re.findall(r"^\$ ((?:.*\\\n)*.*)", session, re.MULTILINE))
        assert script, "a console block has no command"
        printed = call("bash", "-ec", "exec 2>&1\n" + script, cwd=tmp_path, **installed, **OPEN_MPI).stdout
        for phrase in re.findall(r"expect: (.*) -->", comments):
            assert phrase in " ".join(session.split())
            assert phrase in " ".join(printed.split())
