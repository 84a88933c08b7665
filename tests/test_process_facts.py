"""What a trace and a live run say of real processes: groups, ends, disputes, whereabouts and interference."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path

import pytest
from applications import PROGRAMS, RECORDER, as_ranks, build
from processes import descendants_of, roles_of
from under_test import unsanitized

pytestmark = unsanitized


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    return build(tmp_path_factory.mktemp("situations"), "cc", PROGRAMS / "situations.c", *RECORDER)


def start(laggard, command, situation):
    return laggard.start("run", "--out", "t.lag", "--work-dir", "work", "--", *command,
                         env={**os.environ, "SITUATION": situation, "LAGGARD_WINDOWS": "steps"})


def info_of(laggard, command, situation):
    laggard.finish(start(laggard, command, situation), status=None)
    return laggard.json("info", "t.lag")[0]


def ranks_of(facts):
    return [run["first"] + i for run in facts["ranks"] for i in range(run["count"])]


def groups_of(info):
    return {group["name"]: ranks_of(group) for group in info["groups"]}


def places_of(facts):
    return {(place["state"], place["region"]): ranks_of(place) for place in facts.get("whereabouts", [])}


def places_now(laggard):
    if not (laggard.folder / "work" / "cluster.json").exists():
        return {}
    return places_of(laggard.json("status", "--cluster", "work/cluster.json", status=None)[0])


@pytest.mark.parametrize("situation, groups", [
    ("plain", {"all": [0, 1, 2, 3]}),
    ("coupled", {"atm": [0, 1, 2], "ocn": [3]}),
    ("nested", {"atm": [0, 1, 2], "ocn": [3]}),
    ("named", {"land": [0, 2], "ice": [1, 3]}),
])
def test_groups_come_from_names_or_from_work(laggard, program, situation, groups):
    assert groups_of(info_of(laggard, as_ranks(program, 4), situation)) == groups


def test_diff_compares_one_group(laggard, program):
    info_of(laggard, as_ranks(program, 4), "coupled")
    [both] = laggard.json("diff", "t.lag", "t.lag", "--group", "atm")
    assert both["a"]["ranks"] == 3 and both["exact"]
    totals = {region["name"]: region["a"]["total_ns"] for region in both["regions"]}
    sums = [entry["sum_ns"] for entry in laggard.json("slowest", "t.lag", "--regions", "atm")]
    assert "ocn" not in totals and totals["atm"] == pytest.approx(sum(sums) / 3)


def test_groups_come_from_executables(laggard, program):
    shutil.copy(program, laggard.folder / "server")
    command = ["sh", "-c", 'for rank in 0 1 2; do PMI_RANK=$rank "$0" & done; PMI_RANK=3 ./server; wait', program]
    assert groups_of(info_of(laggard, command, "plain")) == {"situations": [0, 1, 2], "server": [3]}


def test_a_rank_that_ends_early_is_said_to_have_finished(laggard, program):
    info = info_of(laggard, as_ranks(program, 4), "early")
    assert info["departures"] == [{"ranks": [{"first": 1, "count": 1}], "step": 20, "how": "finished"}]
    assert (info["gap_steps"], len(info["groups"])) == (0, 1)
    assert "rank 1 finished" in laggard("report", "t.lag").stdout.lower()


def test_a_disputed_kind_is_named_and_the_overload_kept(laggard, program):
    info = info_of(laggard, as_ranks(program, 4), "kinds")
    assert info["regions"] == [{"name": "solve", "kind": "work", "kind_disputed": True}]
    assert laggard.json("report", "t.lag")[0]["findings"][0]["ranks"] == [0]


def test_regions_past_the_limit_in_the_middle_of_a_block_cost_no_window(laggard, program):
    info = info_of(laggard, as_ranks(program, 4), "regions")
    names = [region["name"] for region in info["regions"]]
    assert (info["saved_steps"], len(names)) == (40, 1024)
    assert {"solve", "other work", "part 399 of rank 3"} <= set(names) and "part 0 of rank 0" not in names
    assert laggard.json("slowest", "t.lag", "--total", "--steps", 39)[0]["ns"] == [20_250_000_000] * 4


def test_the_trace_of_a_crash_says_where_the_rank_died(laggard, program, wait_until):
    process = start(laggard, as_ranks(program, 4), "crash")
    # The kernel tells a signal only to a tracer that has found the process.
    wait_until(lambda: ("running", "advect") in places_now(laggard))
    (laggard.folder / "go_on").touch()
    laggard.finish(process, status=None)
    info = laggard.json("info", "t.lag")[0]
    assert places_of(info) == {("dead", "advect"): [2], ("finished", None): [0, 1, 3]}
    assert "rank 2 died in advect" in laggard("report", "t.lag").stdout.lower()
    assert laggard.json("report", "t.lag")[0]["deaths"] == info["deaths"] != []


def test_a_hang_shows_live_and_in_the_trace(laggard, program, wait_until):
    job = start(laggard, as_ranks(program, 4), "hang")
    wait_until(lambda: places_now(laggard) == {("running", "solve"): [1], ("running", "reduce"): [0, 2, 3]})
    wait_until(lambda: "rank 1 has been in solve for" in laggard("status", "--cluster", "work/cluster.json").stdout)
    os.killpg(job.pid, signal.SIGTERM)
    laggard.finish(job, status=None)
    info = laggard.json("info", "t.lag")[0]
    assert {region: ranks for (_, region), ranks in places_of(info).items()} == {"solve": [1], "reduce": [0, 2, 3]}
    assert info["saved_steps"] == 20


def test_a_hung_run_that_is_killed_with_its_tracer_still_says_where_it_hung(laggard, program, stores, wait_until):
    job = laggard.start("run", "--cluster", "cluster.json", "--run", "hung", "--", *as_ranks(program, 4),
                        env={**os.environ, "SITUATION": "hang"})
    wait_until(lambda: any(info["steps"] for info in laggard.json("info", "hung", "--cluster", "cluster.json",
                                                                  status=None)))
    victims = [job.pid, *descendants_of(job.pid)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in victims:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    wait_until(lambda: stores("close", "hung", "--out", "t.lag", status=None).returncode == 0)
    assert places_of(laggard.json("info", "t.lag")[0]) == {("running", "solve"): [1], ("running", "reduce"): [0, 2, 3]}


def test_a_stopped_rank_shows_live_and_as_interference(laggard, program, package, wait_until):
    job = start(laggard, as_ranks(program, 4), "stop")
    wait_until(lambda: places_now(laggard).get(("stopped", None)) == [3])
    (laggard.folder / "go_on").touch()
    laggard.finish(job)
    stops = package.open(laggard.folder / "t.lag").interference().query("stopped_ns > 0")
    assert stops["ranks"].tolist() == [[3]]
    assert 20 in range(stops["first_step"].iloc[0], stops["first_step"].iloc[0] + stops["steps"].iloc[0])


def test_a_stop_before_the_tree_has_formed_is_kept(laggard, program, package, stores, wait_until):
    def status_of(pid, field):
        with contextlib.suppress(OSError):
            return re.search(rf"^{field}:\s*(\w+)", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE)[1]

    def a_rank_is_stopped():
        return any(status_of(pid, "State") == "T" for pid in descendants_of(job.pid))

    stores.await_three_copies()
    for store in stores.processes.values():
        store.send_signal(signal.SIGSTOP)
    job = laggard.start("run", "--cluster", "cluster.json", "--out", "t.lag", "--", *as_ranks(program, 4),
                        env={**os.environ, "SITUATION": "stop", "LAGGARD_WINDOWS": "steps"})
    wait_until(a_rank_is_stopped)
    agent = wait_until(lambda: roles_of(job.pid, "agent"))[0]
    naps = int(status_of(agent, "voluntary_ctxt_switches"))
    wait_until(lambda: int(status_of(agent, "voluntary_ctxt_switches")) > naps + 50)
    (laggard.folder / "go_on").touch()
    wait_until(lambda: not a_rank_is_stopped())
    for store in stores.processes.values():
        store.send_signal(signal.SIGCONT)
    laggard.finish(job)
    assert package.open(laggard.folder / "t.lag").interference().query("stopped_ns > 0")["ranks"].tolist() == [[3]]
