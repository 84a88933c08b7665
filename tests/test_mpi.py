"""The MPI library, with Open MPI and MPICH, and on real applications."""

import re
import sys

import pytest
from applications import MPI_LIBRARY, MPIRUN, PROGRAMS, Trace, build, call
from under_test import BUILD, LAGGARD, SOURCE, unsanitized

pytestmark = unsanitized
both_mpis = pytest.mark.parametrize("mpi", MPIRUN)
# A rank that waits for a core really is slow. Where it is allowed, these go before other programs.
FOUR_RANKS_FIRST_IN_LINE = [*MPIRUN["openmpi"], "-n", 4, "nice", "-n", -20]


def build_waits(folder, mpi, binding, *flags):
    if binding == "C":
        return build(folder, f"mpicc.{mpi}", PROGRAMS / "waits.c", *flags)
    return build(folder, f"mpif90.{mpi}", PROGRAMS / "waits.F90", f"-D{binding}", *flags)


def check_waits(trace):
    """Rank 1 sleeps for a second in all, and the others wait for it."""
    assert trace.states() == ["saved"] * 5
    kinds = trace.kinds()
    assert kinds.pop("outside MPI") == "work"
    assert set(kinds.values()) == {"wait"}
    assert set(kinds) >= {"MPI_Allreduce", "MPI_Sendrecv", "MPI_Barrier"}
    assert trace.busiest("outside MPI") == 1
    assert trace.busiest("MPI_Allreduce") != 1
    assert trace.read("info")[0]["unbalanced_calls"] == 0


@both_mpis
def test_list_of_calls_agrees_with_the_header(mpi):
    call(f"mpicxx.{mpi}", "-fsyntax-only", PROGRAMS / "mpi_arguments.cc")


@both_mpis
@pytest.mark.parametrize("binding", ["C", "MPIF_H", "USE_MPI", "USE_MPI_F08"])
def test_preloaded_with_steps_from_a_collective(tmp_path, mpi, binding):
    waits = build_waits(tmp_path, mpi, binding)
    check_waits(Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 3, waits], ["--mpi-step", "MPI_Barrier"]))


@both_mpis
@pytest.mark.parametrize("binding", ["C", "USE_MPI", "USE_MPI_F08"])
def test_linked_with_steps_from_pcontrol(tmp_path, mpi, binding):
    waits = build_waits(tmp_path, mpi, binding, *MPI_LIBRARY)
    check_waits(Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 3, waits]))


@both_mpis
def test_mpi_that_is_loaded_privately(tmp_path, mpi):
    waits = build_waits(tmp_path, mpi, "C", "-shared", "-fPIC")
    script = f"import ctypes; ctypes.CDLL('{waits}', ctypes.RTLD_LOCAL).main(0, None)"
    check_waits(Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 3, sys.executable, "-c", script], ["--mpi"]))


@both_mpis
def test_abort_keeps_every_whole_step(tmp_path, mpi):
    waits = build_waits(tmp_path, mpi, "C")
    trace = Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 3, waits, "abort"], ["--mpi"], status=None)
    assert trace.run.returncode != 0
    assert trace.states()[:5] == ["saved"] * 5


@both_mpis
def test_without_a_tracer_the_library_is_silent(tmp_path, mpi):
    waits = build_waits(tmp_path, mpi, "C")
    assert "laggard" not in call(*MPIRUN[mpi], "-n", 2, waits, LD_PRELOAD=str(BUILD / "liblaggard_mpi.so")).stderr


def test_call_that_cannot_end_steps_is_named_once(tmp_path):
    waits = build_waits(tmp_path, "mpich", "C", *MPI_LIBRARY)
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 2, waits], LAGGARD_MPI_STEP="MPI_Sendrecv")
    assert trace.run.stderr.count("MPI_Sendrecv cannot end steps") == 1
    assert set(trace.states()) == {"saved"}


def test_unmodified_lammps_blames_the_rank_with_the_most_atoms(tmp_path):
    script = (SOURCE / "examples" / "slab.lammps").read_text()
    (tmp_path / "in").write_text(script + "compute owner all property/atom proc\n"
                                 "dump owners all custom 1 owners c_owner\nrun 0\n")
    trace = Trace(tmp_path / "t.lag", [*FOUR_RANKS_FIRST_IN_LINE, "lmp", "-in", "in", "-log", "none"],
                  ["--mpi-step", "MPI_Allreduce"])
    owners = (tmp_path / "owners").read_text().split("c_owner")[1].split()
    assert max(set(owners), key=owners.count) == "0"
    assert set(trace.states()) == {"saved"}
    assert trace.busiest("outside MPI") == 0
    assert re.search(r"[Rr]anks? 0\b", call(LAGGARD, "report", trace.path).stdout)


def test_p4est_example_is_imbalanced_until_it_repartitions(tmp_path):
    eddy = build(tmp_path, "mpicc.openmpi", SOURCE / "examples" / "eddy.c", *MPI_LIBRARY, "-lp4est", "-lsc", "-lm")
    command = [*FOUR_RANKS_FIRST_IN_LINE, eddy]
    fixed = Trace(tmp_path / "fixed.lag", command)
    repartitioned = Trace(tmp_path / "repartitioned.lag", [*command, "--repartition"])

    def share_of_rank_0(trace):
        mixing = trace.totals_ns()["vertical mixing"]
        return mixing[0] / mixing.total()

    assert share_of_rank_0(fixed) > 0.5 > share_of_rank_0(repartitioned)
    assert re.search(r"[Rr]anks? 0\b", call(LAGGARD, "report", fixed.path).stdout)
    assert "vertical mixing" in call(LAGGARD, "diff", fixed.path, repartitioned.path).stdout
