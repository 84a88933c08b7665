"""Checks log.pml and election.pml exhaustively with spin, and that each fails when any one rule is taken out.

    python3 -m pytest tests/model -n auto -rP     # -rP prints the number of states of each search
"""
import pathlib
import re
import subprocess

import pytest

MODEL = pathlib.Path(__file__).with_name("log.pml")
ELECTION = MODEL.with_name("election.pml")

# The number of states multiplies with each of these, so each world stretches only one.
WORLDS = {
    "readers": dict(TERMS=2, RECORDS=1, RESTARTS=1, READERS=1),
    "two_records": dict(TERMS=2, RECORDS=2, RESTARTS=1, READERS=0),
    "two_restarts": dict(TERMS=2, RECORDS=1, RESTARTS=2, READERS=0),
    "three_terms": dict(TERMS=3, RECORDS=1, RESTARTS=1, READERS=0),
    "false_alarm": dict(TERMS=1, RECORDS=1, RESTARTS=2, READERS=0, FALSE_ALARM=1),
    "returning_disk": dict(TERMS=2, RECORDS=1, RESTARTS=1, READERS=0, RETURNING_DISK=1),
    "removal": dict(TERMS=1, RECORDS=1, RESTARTS=1, READERS=1, REMOVAL=1),
    "removal_and_two_restarts": dict(TERMS=1, RECORDS=1, RESTARTS=2, READERS=0, REMOVAL=1),
}

# Each rule, and a world in which its absence shows.
RULES = {
    "FENCING": "two_records",
    "TWO_PROMISES": "two_records",
    "ADOPTION": "two_records",
    "HIGHEST_VOTE": "three_terms",
    "REWRITE": "three_terms",
    "TWO_VOTES": "two_records",
    "CHAIN_CHECK": "two_records",
    "TWO_COMMITS": "two_records",
    "TWO_ANSWERS": "readers",
    "WRITE_BACK": "readers",
    "RECOVERY": "two_records",
    "BOTH_PEERS": "two_records",
    "MERGED_PROMISES": "two_records",
    "MERGED_VOTES": "two_records",
    "MERGED_RECORDS": "two_records",
    "INCARNATIONS": "two_records",
    "PROOF_OF_A_FORK": "false_alarm",
    "COMPARISON": "returning_disk",
    "SECOND_WORD_OF_A_FORK": "returning_disk",
    "WAIT_FOR_A_TAKER": "returning_disk",
    "OFFER": "returning_disk",
    "END_OF_COPY": "returning_disk",
    "TWO_REMOVALS": "removal",
    "MERGED_REMOVAL": "removal",
    "REFUSAL": "removal",
}


ELECTION_RULES = ["WORD_OF_A_SYNC", "BACKOFF", "THIRD_STORE", "KNOWN_LEADER"]


def search(folder, defines, optimise, model=MODEL):
    def run(*command):
        return subprocess.run(command, cwd=folder, check=True, text=True, stdout=subprocess.PIPE).stdout

    run("spin", "-a", *(f"-D{name}={value}" for name, value in defines.items()), model)
    run("cc", "-w", optimise, "-DSAFETY", "-DCOLLAPSE", "-o", "pan", "pan.c")
    # -E: a root that is fenced waits for ever, which is no error.
    output = run("./pan", *["-E"] * (model == MODEL), "-n", "-w23")
    print(re.search(r"\d+ states, stored", output)[0])
    return output


@pytest.mark.parametrize("world", WORLDS)
def test_the_log_is_safe(world, tmp_path):
    require_no_error(search(tmp_path, WORLDS[world], "-O1"))


@pytest.mark.parametrize("stores", [2, 3])
def test_an_election_ends_and_its_winner_stays(stores, tmp_path):
    require_no_error(search(tmp_path, dict(LIVE_STORES=stores, CANDIDATES=3), "-O1", ELECTION))


@pytest.mark.parametrize("rule", ELECTION_RULES)
def test_an_election_fails_without(rule, tmp_path):
    output = search(tmp_path, {"LIVE_STORES": 3, "CANDIDATES": 2, f"NO_{rule}": 1}, "-O0", ELECTION)
    assert "assertion violated" in output, output


def require_no_error(output):
    assert "errors: 0" in output, output
    assert "Search not completed" not in output and "too small" not in output, output


@pytest.mark.parametrize("rule", RULES)
def test_the_log_is_unsafe_without(rule, tmp_path):
    output = search(tmp_path, {**WORLDS[RULES[rule]], f"NO_{rule}": 1}, "-O0")
    assert "assertion violated" in output, output
    print(re.search(r"assertion violated.*", output)[0])
