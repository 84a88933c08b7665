"""What a newcomer types first, and the slips that they make."""

import json
import re
import shutil

import pytest
from applications import call
from under_test import BUILD, LAGGARD


@pytest.mark.parametrize("command", [[], ["report"]])
def test_help_is_a_command_too(laggard, command):
    assert laggard("help", *command).stdout == laggard(*command, "--help").stdout


@pytest.mark.parametrize("words", [["reprot", "t.lag"], ["help", "reprot"]])
def test_an_unknown_command_is_named(laggard, words):
    assert 'no command "reprot"' in laggard(*words, status=2).stderr


@pytest.mark.parametrize("words", [["touch", "-m", "ran"], ["touch", "ran", "--help"], ["env", "--", "touch", "ran"]])
def test_run_without_dashes_says_so_and_starts_nothing(laggard, tmp_path, words):
    assert f"`laggard run -- {words[0]} ...`" in laggard("run", *words, status=1).stderr
    assert not list(tmp_path.iterdir())


def test_run_says_why_it_cannot_preload_from_a_folder_with_a_space(tmp_path):
    folder = tmp_path / "my tools"
    folder.mkdir()
    for file in (LAGGARD, BUILD / "liblaggard_mpi.so", BUILD / "liblaggard.so.1"):
        shutil.copy(file, folder)
    done = call(folder / LAGGARD.name, "run", "--mpi", "--", "printenv", "LD_PRELOAD", status=1, cwd=tmp_path)
    assert "MPI calls are not timed" in done.stderr


def test_a_reports_form_follows_the_files_name(laggard, samples, tmp_path):
    trace = samples / "plain.lag"
    for name in ("r.html", "r.json", "r.txt"):
        laggard("report", trace, "--out", name)
    assert (tmp_path / "r.html").read_text() == laggard("report", trace, "--html").stdout
    assert [json.loads((tmp_path / "r.json").read_text())] == laggard.json("report", trace)
    assert (tmp_path / "r.txt").read_text() == laggard("report", trace).stdout


@pytest.mark.parametrize("command", ["run", "simulate", "replay", "report", "export", "close"])
def test_every_command_that_writes_a_file_takes_the_short_flag(laggard, command):
    assert re.search(r"-o, *--out", laggard(command, "--help").stdout)


def test_status_does_not_take_a_mistyped_name_for_a_run_without_a_root(stores):
    stores.await_three_copies()
    said = stores("status", "--run", "tyde", status=1).stdout
    assert "the stores have no run tyde" in said
    assert "not possible" not in said


@pytest.mark.parametrize("text, cause", [
    ('{"secret_file": "s",\n "stores": ["a:1" "b:1"]}', "it is not valid JSON at line 2, column 23"),
    ('{"secret_file": "s", "stores": [', "it ends in the middle of its JSON"),
    ("", "it is empty"),
    ("[]", "its JSON is not an object in braces"),
    ('{"secret_file": "s"}', 'it has no "stores"'),
    ('{"secret_file": "s", "stores": "a:1"}', 'its "stores" must be a list of addresses'),
    ('{"secret_file": "s", "stores": [], "run": 7}', 'its "run" must be text in double quotes'),
])
def test_a_broken_cluster_file_is_refused_in_plain_words(laggard, tmp_path, text, cause):
    (tmp_path / "c.json").write_text(text)
    said = laggard("runs", "--cluster", "c.json", status=1).stderr
    assert f"c.json is not a cluster file: {cause}" in said
    assert "json.exception" not in said
