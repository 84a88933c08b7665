"""`run --step-at` ends steps at one call site of a program that marks none."""

import re

import pytest
from applications import MPIRUN, PROGRAMS, Trace, build, call
from under_test import unsanitized

pytestmark = unsanitized
STEPS = 30


@pytest.fixture(scope="module")
def command(tmp_path_factory):
    return [*MPIRUN["mpich"], "-n", 2, build(tmp_path_factory.mktemp("app"), "mpicc.mpich", PROGRAMS / "step_places.c")]


def check_has_steps(trace, steps):
    """What follows the last may make one more."""
    assert trace.read("info")[0]["clock_steps"] == 0
    assert trace.states() in (["saved"] * steps, ["saved"] * (steps + 1))


@pytest.mark.parametrize("place, steps", [
    ("MPI_Barrier in compute_dt", STEPS), ("MPI_Barrier in halo in advect", STEPS),
    ("MPI_Barrier in halo", 2 * STEPS + 1), ("MPI_Barrier", 3 * STEPS + 1)])
def test_steps_end_at_the_place(tmp_path, command, place, steps):
    check_has_steps(Trace(tmp_path / "t.lag", command, ["--step-at", place]), steps)


def test_a_fortran_routine_in_a_module_under_open_mpi(tmp_path):
    (tmp_path / "model.f90").write_text("""
        module diag
          use mpi
          integer :: error
        contains
          subroutine check()
            call MPI_Barrier(MPI_COMM_WORLD, error)
            call sleep(0)
          end subroutine
        end module
        use diag
        call MPI_Init(error)
        do i = 1, 30
          call MPI_Barrier(MPI_COMM_WORLD, error)
          call execute_command_line("sleep 0.02")
          call check()
        end do
        call MPI_Finalize(error)
        end
        """)
    program = build(tmp_path, "mpif90.openmpi", tmp_path / "model.f90", "-fno-inline")
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["openmpi"], "-n", 2, program],
                  ["--step-at", "MPI_Barrier in diag::check"])
    check_has_steps(trace, STEPS)


def test_a_stripped_function_goes_by_its_offset(tmp_path, command):
    offset = int(re.search(r"(\w+) T compute_dt", call("nm", command[-1]).stdout)[1], 16)
    call("strip", command[-1], "-o", tmp_path / "bare")
    trace = Trace(tmp_path / "t.lag", [*command[:-1], "./bare"], ["--step-at", f"MPI_Barrier in bare+{offset:#x}"])
    check_has_steps(trace, STEPS)


@pytest.mark.parametrize("place, before, message", [
    ("MPI_Barrier in advekt", [], "no such function"), ("MPI_Barrier in halo in advekt", [], "no such function"),
    ("MPI_Bcast in halo", [], "ended no step"), ("MPI_Barrier in compute_dt in advect", [], "ended no step"),
    ("MPI_Test in halo", [], "a blocking collective"), ("advect", [], "a blocking collective"),
    ("MPI_Barrier in halo", ["env", "LAGGARD_FINDER=/absent"], "could not be run")])
def test_a_bad_place_is_told_and_loses_nothing(tmp_path, command, place, before, message):
    trace = Trace(tmp_path / "t.lag", [*command[:-1], *before, command[-1]], ["--step-at", place])
    assert trace.run.stderr.count(message) == 1
    [info] = trace.read("info")
    assert info["clock_steps"] == info["steps"] > 1 and set(trace.states()) == {"saved"}
    assert trace.work_ns()[1] >= STEPS * 45e6


def test_the_report_of_a_run_in_ticks_gives_the_flag(tmp_path, command):
    notes = " ".join(Trace(tmp_path / "t.lag", command).read("report")[0]["notes"])
    [place] = re.findall(r"--step-at '(.*?)'", notes)
    check_has_steps(Trace(tmp_path / "u.lag", command, ["--step-at", place]), STEPS)
