"""Programs whose steps are absent, unequal or too fast, under `laggard run` with no flags."""

import json
import signal
import subprocess

import pytest
from applications import PROGRAMS, RECORDER, Trace, as_ranks, build, call
from under_test import HUNG_SECONDS, LAGGARD, unsanitized

pytestmark = unsanitized
TURN_NS = 1000
RANKS = 4


@pytest.fixture(scope="module")
def paces(tmp_path_factory):
    return build(tmp_path_factory.mktemp("paces"), "cc", PROGRAMS / "paces.c", *RECORDER)


def ranks_of(paces, *words, size=RANKS):
    shell, option, script, program = as_ranks(paces, size)
    return [shell, option, script.replace('"$0"', '"$0" "$@"'), program, *map(str, words)]


def cuts_of(trace):
    """The kinds of window, in order and without repeats."""
    kinds = [cut["cut"] for cut in trace.read("info")[0]["cuts"]]
    return [kind for place, kind in enumerate(kinds) if kinds[place - 1:place] != [kind]]


def assert_whole(trace, turns, size=RANKS):
    assert set(trace.states()) == {"saved"}
    assert trace.totals_ns()["turns"] == {rank: turns * TURN_NS for rank in range(size)}


def groups_of(trace):
    return sorted(group["count"] for group in trace.read("info")[0]["groups"])


def test_coupled_components_are_cut_by_the_clock_and_are_two_groups(tmp_path, paces):
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, "coupled"))
    assert_whole(trace, 200)
    assert cuts_of(trace) == ["clock"]
    assert groups_of(trace) == [2, 2]


def test_a_server_that_ends_no_step_costs_no_gap_and_is_a_group(tmp_path, paces):
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, "served", 4), LAGGARD_RING_BYTES="20000")
    assert_whole(trace, 400)
    assert cuts_of(trace) == ["clock"]
    assert groups_of(trace) == [1, 3]


def test_equal_steps_at_uneven_paces_stay_steps(tmp_path, paces):
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, "uneven", 1))
    assert_whole(trace, 100)
    assert cuts_of(trace) == ["steps"]
    assert [window["label"] for window in trace.read("windows")] == list(range(100))


def test_steps_that_part_in_the_middle_lose_nothing(tmp_path, paces):
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, "parting", 3))
    assert_whole(trace, 600)
    assert cuts_of(trace)[-1] == "clock"


def test_a_burst_of_fast_steps_loses_neither_itself_nor_the_slow_ones(tmp_path, paces):
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, "burst", 1, size=2))
    assert_whole(trace, 1_000_100, size=2)
    assert trace.read("info")[0]["steps"] < 100_000


def test_a_thousand_steps_a_second_leave_no_gap(tmp_path, paces):
    """On a busy machine the clock may take over, but it loses nothing either."""
    assert_whole(Trace(tmp_path / "t.lag", ranks_of(paces, "brisk", 5)), 5000)


def test_millions_of_dropped_steps_take_a_few_records(tmp_path, paces):
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, "burst", 1, size=1), LAGGARD_WINDOWS="steps",
                  LAGGARD_RING_BYTES="20000")
    [info] = trace.read("info")
    assert info["steps"] == 1_000_100
    assert {window["reason"] for window in trace.read("windows") if window["state"] == "gap"} == {"ring_full"}
    assert trace.totals_ns()["turns"] == {0: info["saved_steps"] * TURN_NS}
    # A record for each 64 dropped steps would take some 50 bytes.
    assert info["bytes"] < 30 * info["saved_steps"] + 100_000


@pytest.mark.parametrize("windows", ["steps", "clock"])
def test_a_program_may_insist_on_one_kind(tmp_path, paces, windows):
    mode = "coupled" if windows == "steps" else "uneven"
    trace = Trace(tmp_path / "t.lag", ranks_of(paces, mode, 1), LAGGARD_WINDOWS=windows)
    assert_whole(trace, 100)
    assert cuts_of(trace) == [windows]


@pytest.mark.parametrize("windows", ["steps", "clock"])
@pytest.mark.parametrize("jump_seconds", [86_400, -86_400])
def test_setting_the_calendar_changes_no_duration(tmp_path, windows, jump_seconds):
    program = build(tmp_path, "cc", PROGRAMS / "calendar.c", "-rdynamic", *RECORDER)
    trace = Trace(tmp_path / "t.lag", [program, str(jump_seconds)], LAGGARD_WINDOWS=windows, LAGGARD_RING_BYTES="20000")
    assert ("gap" in trace.states()) == (windows == "steps")
    assert 0.6e9 <= trace.read("info")[0]["elapsed_ns"] < 3600e9


def test_a_small_budget_widens_past_a_block_before_any_gap(tmp_path):
    path = tmp_path / "t.lag"
    call(LAGGARD, "simulate", "--pattern", "tidewater", "--ranks", 16, "--steps", 4096, "--budget", 40_000,
         "--out", path, "--verify")
    info = json.loads(call(LAGGARD, "info", path, "--json").stdout)
    assert (info["saved_steps"], info["gap_steps"]) == (4096, 0)
    assert info["windows"] < 4096 / 64


def turns_ns(*trace):
    lines = call(LAGGARD, "slowest", *trace, "--regions", "turns", "--json", status=None).stdout.splitlines()
    return sum(sum(json.loads(line)["ns"]) for line in lines)


def hang_and_terminate(tmp_path, command, wait_until, shows):
    """Waits until the live run `shows` what it should of a program that hangs, and then ends it."""
    path, work = tmp_path / "t.lag", tmp_path / "work"
    words = [LAGGARD, "run", "--out", path, "--work-dir", work, "--run", "job", "--", *command]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as run:
        try:
            assert run.stdout.readline() == "hanging\n"
            wait_until(lambda: turns_ns("job", "--cluster", work / "cluster.json") >= shows)
        finally:
            run.send_signal(signal.SIGTERM)
        run.communicate(timeout=HUNG_SECONDS)
    return json.loads(call(LAGGARD, "info", path, "--json").stdout), path


@pytest.mark.parametrize("mode, cut", [("hang", "steps"), ("stepless", "clock")])
def test_what_is_whole_shows_during_a_hang(tmp_path, paces, wait_until, mode, cut):
    info, path = hang_and_terminate(tmp_path, [paces, mode, "1"], wait_until, shows=100 * TURN_NS)
    assert {each["cut"] for each in info["cuts"]} == {cut}
    assert turns_ns(path) == 100 * TURN_NS


def test_sigterm_keeps_a_run_without_steps_up_to_its_last_tick(tmp_path, paces, wait_until):
    script = 'exec "$0" stepless 1 > >(read -r word; sleep 2; echo "$word")'
    info, path = hang_and_terminate(tmp_path, ["bash", "-c", script, paces], wait_until, shows=0)
    assert (info["state"], info["gap_steps"]) == ("interrupted", 0)
    assert turns_ns(path) == 100 * TURN_NS


def test_ranks_share_a_small_shared_memory(tmp_path, paces):
    if call("unshare", "--map-root-user", "--mount", "true", status=None).returncode != 0:
        pytest.skip("cannot make a mount namespace")
    path = tmp_path / "t.lag"
    call("unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t tmpfs -o size=4m none /dev/shm && "$@"', "sh",
         LAGGARD, "run", "--out", path, "--", *ranks_of(paces, "coupled", 1, size=64))
    info = json.loads(call(LAGGARD, "info", path, "--json").stdout)
    assert (info["ranks"], info["gap_steps"], info["state"]) == (64, 0, "finished")
    assert info["saved_steps"] > 0
