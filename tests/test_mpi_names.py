"""`laggard run` with no flags names the slow code of a program that knows nothing of Laggard."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import pytest
from applications import MAY_SAMPLE, MPIRUN, PROGRAMS, Trace, build, call
from processes import children_of, roles_of
from under_test import HUNG_SECONDS, LAGGARD, unsanitized

pytestmark = unsanitized
sampled = pytest.mark.skipif(not MAY_SAMPLE, reason="the kernel refuses to sample")
SOURCE_LINES = (PROGRAMS / "unmodified.c").read_text().splitlines()


def command_for(folder, situation, mpi="mpich", flags=("-g",)):
    program = build(folder, f"mpicc.{mpi}", PROGRAMS / "unmodified.c", "-pthread", *flags)
    # A rank that waits for a core really is slow. Where it is allowed, these go before other programs.
    return [*MPIRUN[mpi], "-n", 2, "nice", "-n", -20, program, situation]


def trace_of(folder, situation, *arguments):
    trace = Trace(folder / "t.lag", command_for(folder, situation, *arguments))
    assert set(trace.states()) == {"saved"}
    return trace


def slow_region(trace):
    """The work region in which rank 1 lost the most against rank 0."""
    totals = trace.totals_ns()
    regions = [region for region in trace.read("info")[0]["regions"] if region["kind"] == "work"]
    return max(regions, key=lambda region: totals[region["name"]][1] - totals[region["name"]][0])


def excess_of_rank_1(trace):
    """Over rank 0, in each work region."""
    totals = trace.totals_ns()
    excess = {name: totals[name][1] - totals[name][0] for name, kind in trace.kinds().items() if kind == "work"}
    # On shared cores one rank really takes longer in advect, as its own stopwatch shows.
    seconds = dict(line.split() for line in trace.run.stdout.splitlines())
    excess["advect"] -= (float(seconds["1"]) - float(seconds["0"])) * 1e9
    return excess


def time_in(trace, function):
    """On the processor or off it."""
    totals = trace.totals_ns()
    return totals[function] + totals[f"{function} (off the processor)"]


def parents(trace):
    return {region["name"]: region.get("parent") for region in trace.read("info")[0]["regions"]}


def check_rank_1_is_slow(trace):
    """It has six times the work, without the time for which the program saw others take its cores."""
    work = trace.work_ns()
    for note in trace.path.parent.glob("lost_ms*"):
        work[int(note.name[-1])] -= float(note.read_text()) * 1e6
    assert work[1] > 2 * max(work[0], 0)


@sampled
@pytest.mark.parametrize("mpi", MPIRUN)
def test_the_uneven_function_is_named_with_its_source(tmp_path, mpi):
    trace = trace_of(tmp_path, "two_functions", mpi)
    region = slow_region(trace)
    assert region["name"] == "melt_ice"
    file, line = region["source"].split(":")
    assert file == "unmodified.c" and "sink += i" in SOURCE_LINES[int(line) - 1]
    assert trace.kinds()["MPI_Allreduce in sum_up"] == "wait"
    # It has 3/4 and 1/3 of their work, however much of a core each gets.
    advect, work = trace.totals_ns()["advect"], trace.work_ns()
    assert advect[0] / work[0] > 0.5 > advect[1] / work[1] > 0.15


@sampled
def test_a_sampled_time_is_never_called_exact(tmp_path):
    trace = trace_of(tmp_path, "two_functions")
    errors = {region["name"]: region.get("sampling_error_ns", 0) for region in trace.read("info")[0]["regions"]}
    assert 0 < errors["melt_ice"] <= 1.25 * trace.work_ns()[1] and errors["MPI_Allreduce in sum_up"] == 0
    rows = [json.loads(line) for line in call(LAGGARD, "export", trace.path, "--format", "jsonl").stdout.splitlines()]
    assert all(row["error_ns"] > 0 for row in rows if row["region"] == "melt_ice" and row["ns"] > 0)
    assert all("error_ns" in line for line in trace.read("slowest", "--regions", "melt_ice") if any(line["ns"]))
    assert not any("error_ns" in line for line in trace.read("slowest", "--total"))
    assert "estimates from samples" in call(LAGGARD, "report", trace.path, "--top", 3).stdout


@sampled
def test_a_stripped_program_gets_its_names_afterwards(tmp_path):
    *launcher, program, situation = command_for(tmp_path, "two_functions")
    call("strip", program, "-o", tmp_path / "bare")
    trace = Trace(tmp_path / "t.lag", [*launcher, tmp_path / "bare", situation])
    [address] = [line.split()[0] for line in call("nm", program).stdout.splitlines() if line.endswith(" melt_ice")]
    offset = f"bare+{int(address, 16):#x}"
    assert slow_region(trace)["name"] == offset

    command = [LAGGARD, "name", trace.path, "--out", tmp_path / "named.lag", "--from"]
    assert "no stripped function" in call(*command, LAGGARD, status=1).stderr
    assert "stripped too" in call(*command, tmp_path / "bare", status=1).stderr
    assert "no program" in call(*command, trace.path, status=1).stderr
    call(*command, program)
    named = Trace.of_file(tmp_path / "named.lag")
    assert named.read("verify", "--decode")[0]["intact"]
    assert named.totals_ns()["melt_ice"] == trace.totals_ns()[offset]
    assert slow_region(named)["source"].startswith("unmodified.c:")
    assert parents(named)["MPI_Allreduce in sum_up"] == "sum_up"


@sampled
def test_a_rare_long_function_is_named_where_it_ran(tmp_path):
    trace = trace_of(tmp_path, "checkpoint")
    excess = excess_of_rank_1(trace)
    assert max(excess, key=excess.get) == "write_checkpoint"
    windows = [line for line in trace.read("slowest") if line["region"] == "write_checkpoint" and any(line["ns"])]
    assert len(windows) < len(trace.states()) * 0.6


@sampled
def test_a_small_function_that_grows_late_gets_the_time(tmp_path):
    excess = excess_of_rank_1(trace_of(tmp_path, "late_change"))
    assert max(excess, key=excess.get) == "sea_ice"
    assert excess["sea_ice"] > 2 * excess["advect"]


@sampled
def test_time_off_the_processor_is_the_function_s_that_blocked(tmp_path):
    trace = trace_of(tmp_path, "blocked")
    assert slow_region(trace)["name"] == "read_forcing (off the processor)"
    assert parents(trace)["read_forcing (off the processor)"] == "read_forcing"


@sampled
def test_reading_the_clock_counts_for_the_caller(tmp_path):
    trace = trace_of(tmp_path, "clock_reads")
    assert trace.totals_ns()["read_clock"][1] > 0.7 * trace.work_ns()[1]


@sampled
def test_a_function_has_its_time_under_each_large_caller(tmp_path):
    trace = trace_of(tmp_path, "two_callers")
    for caller in ["dynamics", "mixing"]:
        assert parents(trace)[f"sea_ice in {caller}"] == caller
        assert trace.totals_ns()[f"sea_ice in {caller}"][0] > 0.2 * trace.work_ns()[0]


@pytest.mark.parametrize("situation", ["shared_halo", "late_halo"])
def test_a_wait_in_a_shared_routine_lies_under_the_phase_that_waited(tmp_path, situation):
    trace = trace_of(tmp_path, situation)
    totals, parent = trace.totals_ns(), parents(trace)
    waits = [name for name, kind in trace.kinds().items() if kind == "wait"]
    assert parent["MPI_Allreduce in sum_up in reflux"] == "reflux"
    for rank, phase in enumerate(["transport", "reflux"]):
        waited_there = sum(totals[name][rank] for name in waits if parent[name] == phase)
        assert waited_there > 0.5 * sum(totals[name][rank] for name in waits)


@sampled
def test_a_library_that_takes_another_s_place_gets_its_own_names(tmp_path):
    for name in ["first", "second"]:
        (tmp_path / "p.c").write_text(f"volatile int x; void {name}() {{ for (int i = 0; i < 3000000; ++i) ++x; }}"
                                      f"void (*entry)() = {name};")
        call("cc", "-O2", "-shared", "-fPIC", "p.c", "-o", f"{name}.so", cwd=tmp_path)
    trace = trace_of(tmp_path, "plug_ins")
    assert 0.25 < trace.totals_ns()["second"][0] / trace.work_ns()[0] < 0.75


@sampled
def test_threads_that_wait_for_one_are_idle_in_its_function(tmp_path):
    program = build(tmp_path, "mpicc.mpich", PROGRAMS / "unmodified.c", "-g", "-fopenmp")
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 1, "nice", "-n", -20, program, "uneven_threads"],
                  OMP_WAIT_POLICY="passive")
    totals = trace.totals_ns()
    is_named = totals["sea_ice (idle threads)"][0] > 0.25 * totals["sea_ice"][0] > 0
    # The program tells how long its worker lacked a core, as a share of its work. Samples cannot explain that part of
    # the wait, and if it is about half, the wait stays with the function around.
    if not is_named and float(trace.run.stdout) > 0.5:
        idle_ns = totals["sea_ice (idle threads)"][0] + totals["uneven_threads (idle threads)"][0]
        assert idle_ns > 0.25 * totals["sea_ice"][0] > 0
        pytest.xfail("the worker lacked a core for over half of its work")
    assert is_named


@sampled
@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file")
@pytest.mark.parametrize("namespaces", [["--mount"], ["--mount", "--pid", "--fork", "--mount-proc"]])
def test_a_rank_in_a_container_is_named_from_its_own_files(tmp_path, namespaces):
    *launcher, program, situation = command_for(tmp_path, "two_functions", flags=["-Dmelt_ice=never_ran"])
    program.rename(tmp_path / "other")
    command_for(tmp_path, situation)
    script = f"mount --bind {program} other && exec ./other {situation}"
    trace = Trace(tmp_path / "t.lag", [*launcher, "unshare", *namespaces, "sh", "-c", script])
    assert slow_region(trace)["name"] == "melt_ice"


def test_refused_samples_are_said_and_blame_only_what_surely_ran(tmp_path):
    refusing = build(tmp_path, "cc", PROGRAMS / "without_perf_events.c")
    run = call(refusing, LAGGARD, "run", "--out", "t.lag", "--", *command_for(tmp_path, "blocked"), cwd=tmp_path)
    assert slow_region(Trace.of_file(tmp_path / "t.lag"))["name"] in ["blocked", "main"]
    for text in [run.stderr, call(LAGGARD, "report", tmp_path / "t.lag").stdout]:
        assert "perf_event_paranoid" in text


def test_paths_with_one_instruction_and_depth_are_kept_apart(tmp_path):
    trace = trace_of(tmp_path, "two_paths")
    assert slow_region(trace)["name"].split()[0] == "ocean"
    assert 0 < time_in(trace, "land")[1] < time_in(trace, "ocean")[1] / 2


@sampled
def test_full_tables_cost_neither_a_window_nor_the_name(tmp_path):
    trace = trace_of(tmp_path, "many_paths")
    check_rank_1_is_slow(trace)
    assert slow_region(trace)["name"] == "melt_ice"


def test_a_program_that_ends_before_the_agent_looks(tmp_path):
    assert slow_region(trace_of(tmp_path, "brief"))["name"] == "brief"


@pytest.mark.parametrize("mpi", MPIRUN)
@pytest.mark.parametrize("situation", ["spin", "nap", "idle_master"])
def test_idle_ranks_wait(tmp_path, situation, mpi):
    check_rank_1_is_slow(trace_of(tmp_path, situation, mpi))


def test_work_between_polls_stays_work(tmp_path):
    trace = trace_of(tmp_path, "overlap")
    assert trace.work_ns()[1] > 2 * trace.totals_ns()["MPI_Iprobe in overlap"][1]
    check_rank_1_is_slow(trace)


@pytest.mark.parametrize("situation", ["large_counts", "session"])
def test_calls_of_mpi_4(tmp_path, situation):
    check_rank_1_is_slow(trace_of(tmp_path, situation))


@sampled
def test_python_functions_are_named(tmp_path):
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 2, sys.executable, PROGRAMS / "uneven.py"])
    region = slow_region(trace)
    assert region["name"] == "read_input (off the processor)" and region["source"].startswith("uneven.py:")
    assert trace.kinds()["busy_for"] == "work"


@sampled
def test_names_survive_the_agent(tmp_path, wait_until):
    command = [LAGGARD, "run", "--out", "t.lag", "--", *map(str, command_for(tmp_path, "until_told"))]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as run:
        assert run.stdout.readline() == "ready\n"
        [agent] = wait_until(lambda: roles_of(run.pid, "agent"))
        os.kill(agent, signal.SIGKILL)
        (tmp_path / "stop").touch()
        run.communicate(timeout=HUNG_SECONDS)
    trace = Trace.of_file(tmp_path / "t.lag")
    assert set(trace.states()) == {"saved"}
    assert trace.totals_ns()["melt_ice"][1] > 0.8 * trace.work_ns()[1]
    check_rank_1_is_slow(trace)


def test_a_rank_that_is_blocked_in_mpi_finalize_is_said_to_have_called_it(tmp_path, wait_until):
    command = [LAGGARD, "run", "--out", "t.lag", "--work-dir", "work", "--",
               *map(str, command_for(tmp_path, "one_leaves", "openmpi"))]
    status = [LAGGARD, "status", "--cluster", "work/cluster.json"]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.DEVNULL) as run:
        try:
            wait_until(lambda: "rank 1 has called MPI_Finalize" in " ".join(
                call(*status, cwd=tmp_path, status=None).stdout.split()))
        finally:
            launchers = [pid for pid, words in children_of(run.pid).items() if words[0].endswith("mpirun.openmpi")]
            run.terminate()
            # Open MPI's mpirun can deadlock once it has killed a rank that was in MPI_Finalize.
            for pid in launchers:
                wait_until(lambda pid=pid: not children_of(pid))
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
    places = Trace.of_file(tmp_path / "t.lag").read("info")[0]["whereabouts"]
    assert {place["region"] for place in places} == {"MPI_Finalize", "MPI_Allreduce in sum_up"}
