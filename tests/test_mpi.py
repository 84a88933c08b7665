"""The MPI library, with Open MPI and MPICH, and on real applications."""

import re
import sys

import pytest
from applications import MAY_SAMPLE, MPI_LIBRARY, MPIRUN, PROGRAMS, RECORDER, Trace, build, call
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
    calls = {name.split(" in ")[0]: name for name, kind in kinds.items() if kind == "wait"}
    assert set(calls) >= {"MPI_Allreduce", "MPI_Sendrecv", "MPI_Barrier"}
    assert not any(name.startswith("MPI_") for name, kind in kinds.items() if kind == "work")
    assert trace.work_ns().most_common(1)[0][0] == 1
    assert trace.busiest(calls["MPI_Allreduce"]) != 1
    assert trace.read("info")[0]["unbalanced_calls"] == 0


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


def test_wrapped_calls_stay_out_of_the_kernel(tmp_path):
    library = build(tmp_path, "cc", PROGRAMS / "empty_mpi.c", "-shared", "-fPIC")
    quiet = build(tmp_path, "cc", PROGRAMS / "quiet_mpi.c", library, "-Wl,-z,now")
    call(quiet, LD_PRELOAD=str(BUILD / "liblaggard_mpi.so"), LAGGARD_RINGS=str(tmp_path / "rings"))
    assert (tmp_path / "rings" / "0.ring").read_bytes().count(b"paths-") > 10  # The calls were booked.


@pytest.mark.parametrize("linking", [RECORDER, [RECORDER[0], BUILD / "liblaggard.a", "-s", "-Wl,--gc-sections"]],
                         ids=["shared", "static"])
def test_own_regions_are_kept_and_their_waits_taken_out(tmp_path, linking):
    program = build(tmp_path, "mpicc.mpich", PROGRAMS / "own_regions.c", *linking)
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 3, program])
    assert trace.states() == ["saved"] * 5
    regions = {region["name"]: region for region in trace.read("info")[0]["regions"]}
    assert set(regions) - {"other waits"} == {"load", "solve", "halo", "MPI_Allreduce in solve"}
    assert regions["MPI_Allreduce in solve"]["parent"] == "solve"
    assert trace.busiest("load") == 2
    totals = trace.totals_ns()
    assert totals["MPI_Allreduce in solve"][0] > 5 * totals["solve"][0]


def test_own_regions_alone(tmp_path):
    program = build(tmp_path, "mpicc.mpich", PROGRAMS / "own_regions.c", *RECORDER)
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 3, program], ["--no-mpi"])
    assert trace.states() == ["saved"] * 5
    assert trace.kinds() == {"load": "work", "solve": "work", "halo": "wait"}
    assert trace.busiest("load") == 2


def test_a_program_that_is_linked_with_an_older_recorder_gets_this_one(tmp_path):
    calls = ["init", "region", "begin", "end", "step", "finish"]
    (tmp_path / "older.c").write_text("".join(f"int laggard_{name}(void) {{ return 0; }}\n" for name in calls))
    call("cc", "-shared", "-fPIC", "-Wl,-soname,liblaggard.so.1", "older.c", "-o", "liblaggard.so.1", cwd=tmp_path)
    program = build(tmp_path, "mpicc.mpich", PROGRAMS / "own_regions.c", RECORDER[0], tmp_path / "liblaggard.so.1",
                    f"-Wl,-rpath,{tmp_path}")
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 3, program])
    assert trace.states() == ["saved"] * 5
    assert trace.kinds()["MPI_Allreduce in solve"] == "wait"


def test_other_programs_of_a_job_are_left_alone(tmp_path):
    (tmp_path / "checked.c").write_text("int main(void) { return 0; }")
    checked = build(tmp_path, "cc", tmp_path / "checked.c", "-fsanitize=address")
    waits = build_waits(tmp_path, "mpich", "C")
    script = f"set -e; {checked}; {sys.executable} -c pass; {waits}; {MPIRUN['mpich'][0]} -n 3 {waits}"
    check_waits(Trace(tmp_path / "t.lag", ["sh", "-c", script], ASAN_OPTIONS="detect_leaks=0"))


def test_unmodified_lammps_blames_the_rank_with_the_most_atoms(tmp_path):
    script = (SOURCE / "examples" / "slab.lammps").read_text()
    # Rank 0 gets nearly all atoms, since on a busy machine rank 1 can take as long for half as many.
    # And the run must outlast the agent's start, or there are no samples.
    script = script.replace("block 0 24 ", "block 0 13 ").replace("run           200", "run 1200")
    assert "block 0 13 " in script and "run 1200" in script
    (tmp_path / "in").write_text(script + "compute owner all property/atom proc\n"
                                 "dump owners all custom 1 owners c_owner\nrun 0\n")
    trace = Trace(tmp_path / "t.lag", [*FOUR_RANKS_FIRST_IN_LINE, "lmp", "-in", "in", "-log", "none"])
    owners = (tmp_path / "owners").read_text().split("c_owner")[1].split()
    assert max(set(owners), key=owners.count) == "0"
    assert set(trace.states()) == {"saved"}
    assert trace.work_ns().most_common(1)[0][0] == 0
    assert trace.busiest("PairLJCut::compute" if MAY_SAMPLE else "Verlet::run") == 0
    parents = {region["name"]: region.get("parent") for region in trace.read("info")[0]["regions"]}
    assert parents["MPI_Allreduce in Neighbor::check_distance"] == "Neighbor::check_distance"
    assert parents["Neighbor::check_distance"] == "Verlet::run"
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
