"""The calls, bytes and partners of each MPI call site, against the programs' own counts."""

import sys

import numpy as np
import pytest
from applications import MPIRUN, PROGRAMS, RECORDER, Trace, build
from under_test import BUILD, unsanitized

pytestmark = unsanitized


def sites_of(trace, *flags):
    return {site["region"]: (site["calls"], site["bytes"], site["waited_for"]) for site in trace.read("calls", *flags)}


def own_count(output, rank):
    sites = {}
    for who, name, calls, sent, bits in (line[2:].split("|") for line in output.splitlines() if line[:2] == "= "):
        partners = [other for other in range(4) if int(bits) >> other & 1 and other != rank]
        if int(who) == rank:
            sites[name] = (int(calls), int(sent), partners if int(bits) >= 0 else None)
    return sites


@pytest.mark.parametrize("kind", ["collectives", "messages"])
@pytest.mark.parametrize("mpi", MPIRUN)
def test_every_site_of_a_c_program_has_its_own_count(tmp_path, mpi, kind):
    program = build(tmp_path, f"mpicc.{mpi}", PROGRAMS / "traffic.c", "-pthread", "-w")
    trace = Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 4, program, kind])
    counts = [own_count(trace.run.stdout, rank) for rank in range(4)]
    assert len(counts[0]) > 12
    for rank in range(4):
        assert sites_of(trace, "--ranks", rank) == counts[rank]
    for name, (calls, sent, _) in sites_of(trace).items():
        assert [calls, sent] == [sum(own[name][field] for own in counts if name in own) for field in (0, 1)]


@pytest.mark.parametrize("module", ["mpi", "mpi_f08"])
@pytest.mark.parametrize("mpi", MPIRUN)
def test_fortran_programs_count_alike(tmp_path, mpi, module):
    program = build(tmp_path, f"mpif90.{mpi}", PROGRAMS / "traffic.F90", f"-DUSE_{module.upper()}")
    trace = Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 4, program])
    assert {name.split()[0]: site for name, site in sites_of(trace, "--ranks", 1).items()} == {
        "MPI_Comm_split": (1, 0, None), "MPI_Irecv": (10, 0, [0]), "MPI_Isend": (10, 440, [2]),
        "MPI_Waitall": (10, 0, [0]), "MPI_Allreduce": (10, 560, [3]), "MPI_Alltoallv": (10, 640, [0, 2, 3]),
        "MPI_Sendrecv": (10, 160, [3])}


@pytest.fixture(scope="module")
def in_regions(tmp_path_factory):
    return build(tmp_path_factory.mktemp("regions"), "mpicc.openmpi", PROGRAMS / "traffic_in_regions.c", *RECORDER)


def test_calls_in_a_programs_own_waits_count_under_those(tmp_path, in_regions):
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["openmpi"], "-n", 2, in_regions])
    polls = dict(map(int, line.split()) for line in trace.run.stdout.splitlines())
    assert sites_of(trace, "--ranks", 0) == {
        "MPI_Irecv in halo": (20, 0, [1]), "MPI_Send in halo": (20, 4000, [1]),
        "MPI_Test in halo": (polls[0], 0, [1]), "MPI_Barrier": (20, 0, [1])}
    assert trace.kinds() == {"solve": "work", "halo": "wait"}


def test_a_killed_ranks_calls_are_kept(tmp_path, in_regions):
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["openmpi"], "-n", 2, in_regions, "kill"], status=None)
    assert sites_of(trace, "--ranks", 1)["MPI_Send in halo"] == (10, 2000, [0])


def test_python_has_the_same_sites(tmp_path, in_regions, package):
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["openmpi"], "-n", 2, in_regions])
    frame = package.open(trace.path).calls(ranks=1)
    assert {name: tuple(site[["calls", "bytes", "waited_for"]]) for name, site in frame.iterrows()} == sites_of(
        trace, "--ranks", 1)


def replay_with(laggard, neighbours, *flags, status=0):
    np.save(laggard.folder / "times.npy", np.random.default_rng(0).integers(10**6, 10**7, (200, 6, 3)))
    np.save(laggard.folder / "near.npy", neighbours)
    return laggard("replay", "times.npy", "--region-names", "solve,halo,sum", "--wait-regions", "halo,sum",
                   "--neighbours", "halo=near.npy", *flags, "--out", "t.lag", status=status)


def test_replay_takes_neighbours_that_change(laggard):
    near = np.full((200, 6, 2), -1, ">i2")
    near[:, :, 0] = (np.arange(6) + 1) % 6
    near[90:130, 2, 1] = 0
    replay_with(laggard, np.asfortranarray(near), "--neighbours", "sum=all")
    for rank, halo in (2, [0, 3]), (3, [4]):
        sites = {site["region"]: site["waited_for"] for site in laggard.json("calls", "t.lag", "--ranks", rank)}
        assert sites == {"halo": halo, "sum": [other for other in range(6) if other != rank]}


@pytest.mark.parametrize("neighbours, flags, words", [
    (np.zeros((5, 2), int), [], "must be (6, n) or (200, 6, n)"),
    (np.zeros((6, 2)), [], "must hold integers"),
    (np.full((6, 2), 6), [], "has the rank 6, but the last is 5"),
    (np.zeros((6, 300), int), [], "the limit is 256"),
    (np.zeros((6, 2), int), ["--neighbours", "solve=all"], "is not one wait"),
])
def test_replay_refuses_bad_neighbours(laggard, neighbours, flags, words):
    assert words in replay_with(laggard, neighbours, *flags, status=1).stderr


def test_a_trace_without_calls_says_so(laggard):
    laggard("simulate", "--pattern", "quiet", "--ranks", 4, "--steps", 5, "--out", "t.lag")
    assert laggard.json("calls", "t.lag") == []
    assert "no MPI calls" in laggard("calls", "t.lag").stdout


STATING_FORTRAN = """
use laggard
integer :: halo, norm
call laggard_init()
halo = laggard_region("halo", LAGGARD_WAIT)
norm = laggard_region("norm", LAGGARD_WAIT)
call laggard_neighbours(halo, [mod(laggard_rank() + 1, 3)])
call laggard_neighbours(norm)
call laggard_step()
call laggard_finish()
end
"""
STATING_PYTHON = """
import laggard, os
laggard.init()
laggard.region("halo", wait=True).set_neighbours([(int(os.environ["OMPI_COMM_WORLD_RANK"]) + 1) % 3])
laggard.region("norm", wait=True).set_neighbours(None)
laggard.step()
laggard.finish()
"""


@pytest.mark.parametrize("language", ["Fortran", "Python"])
def test_programs_without_mpi_state_their_neighbours(tmp_path, language):
    command = [sys.executable, "-c", STATING_PYTHON]
    if language == "Fortran":
        module = BUILD / "bindings" / "fortran"
        (tmp_path / "near.f90").write_text(STATING_FORTRAN)
        command = [build(tmp_path, "gfortran", tmp_path / "near.f90", f"-I{module}", module / "liblaggard_fortran.a",
                         *RECORDER)]
    trace = Trace(tmp_path / "t.lag", [*MPIRUN["openmpi"], "-n", 3, *command], PYTHONPATH=str(BUILD / "python"))
    assert sites_of(trace, "--ranks", 2) == {"halo": (None, None, [0]), "norm": (None, None, [0, 1])}
