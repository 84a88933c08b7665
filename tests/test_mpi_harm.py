"""The preloaded libraries change nothing that a program does, and book its time right whatever its habits."""

import sys

import pytest
from applications import MPIRUN, PROGRAMS, RECORDER, Trace, build, call
from test_mpi import check_waits
from under_test import BUILD, unsanitized

pytestmark = unsanitized
PRELOAD = f"{BUILD}/liblaggard_mpi.so:{BUILD}/liblaggard.so"
TWO_RANKS = [*MPIRUN["openmpi"], "-n", 2]


@pytest.fixture(scope="module")
def awkward(tmp_path_factory):
    return build(tmp_path_factory.mktemp("awkward"), "mpicxx.openmpi", PROGRAMS / "awkward_mpi.cc")


@pytest.fixture(scope="module")
def empty_mpi(tmp_path_factory):
    return build(tmp_path_factory.mktemp("empty"), "cc", PROGRAMS / "empty_mpi.c", "-shared", "-fPIC")


@pytest.mark.parametrize("habit", ["exception", "long_jump", "coroutines", "sync_spin", "get_spin"])
def test_the_trace_has_the_work_and_waiting_that_the_program_measures(tmp_path, awkward, habit):
    unlimited_stack = ["sh", "-c", 'ulimit -s unlimited; exec "$@"', "sh"]
    trace = Trace(tmp_path / "t.lag", [*unlimited_stack, *TWO_RANKS, awkward, habit])
    worked_ns, waited_ns = map(int, trace.run.stdout.split())
    totals = trace.totals_ns()
    assert trace.work_ns()[0] > 0.85 * worked_ns
    assert sum(totals[name][0] for name, kind in trace.kinds().items() if kind == "wait") > 0.85 * waited_ns


@pytest.mark.parametrize("habit", ["switches", "on_and_off"])
def test_switching_profiling_ends_no_step(tmp_path, awkward, habit):
    trace = Trace(tmp_path / "t.lag", [*TWO_RANKS, awkward, habit])
    assert {window["cut"] for window in trace.read("windows")} == {"clock"}


def test_steps_are_marked_between_switches(tmp_path, awkward):
    trace = Trace(tmp_path / "t.lag", [*TWO_RANKS, awkward, "switches_and_marks"])
    assert [window["cut"] for window in trace.read("windows")] == ["steps"] * 20


@pytest.mark.parametrize("flags", [["-fPIE", "-pie"], ["-fPIC", "-no-pie"], ["-Wl,-z,now,-z,relro"]], ids=" ".join)
@pytest.mark.parametrize("has_mpi", [False, True])
def test_a_program_that_asks_which_calls_it_has_gets_the_truth(tmp_path, empty_mpi, flags, has_mpi):
    libraries = ["-Wl,--no-as-needed", empty_mpi] * has_mpi
    program = build(tmp_path, "cc", PROGRAMS / "optional_calls.c", *libraries, *flags)
    assert call(program, LD_PRELOAD=PRELOAD).stdout == call(program).stdout == f"{has_mpi:d} {has_mpi:d} 0 0\n"


@pytest.mark.parametrize("hash_style", ["gnu", "sysv"])
def test_a_library_that_asks_gets_the_truth_whenever_it_is_loaded(tmp_path, hash_style):
    shared = ["-shared", "-fPIC", f"-Wl,--hash-style={hash_style}"]
    mpi = build(tmp_path, "cc", PROGRAMS / "empty_mpi.c", *shared)
    library = build(tmp_path, "cc", PROGRAMS / "optional_calls.c", *shared)
    assert call("true", LD_PRELOAD=f"{PRELOAD}:{library}").stdout == "0 0 0 0\n"
    load = "import ctypes, sys; [ctypes.CDLL(path, ctypes.RTLD_GLOBAL) for path in sys.argv[1:]]"
    assert call(sys.executable, "-c", load, library, LD_PRELOAD=PRELOAD).stdout == "0 0 0 0\n"
    assert call(sys.executable, "-c", load, mpi, library, LD_PRELOAD=PRELOAD).stdout == "1 1 0 0\n"


@pytest.mark.parametrize("libraries", [[], ["libmpi.so.40"], ["libmpich.so.12"], ["libmpichfort.so.12"]], ids=str)
@pytest.mark.parametrize("is_late", [False, True])
def test_dlsym_finds_just_the_calls_that_it_finds_without_us(libraries, is_late):
    names = call("nm", "--dynamic", "--defined-only", "--just-symbols", BUILD / "liblaggard_mpi.so").stdout.split()
    script = (f"import ctypes; [ctypes.CDLL(it, ctypes.RTLD_GLOBAL) for it in {libraries}]; own = ctypes.CDLL(None);"
              f"print([it for it in {names} if it[0] != '_' and hasattr(own, it)])")
    early = libraries * (not is_late)
    alone = call(sys.executable, "-c", script, LD_PRELOAD=":".join(early)).stdout
    assert call(sys.executable, "-c", script, LD_PRELOAD=":".join([PRELOAD, *early])).stdout == alone


def test_a_library_that_asks_does_not_find_another_modules_mpi(tmp_path):
    library = build(tmp_path, "cc", PROGRAMS / "optional_calls.c", "-shared", "-fPIC")
    script = f"import ctypes; ctypes.CDLL('libmpich.so.12'); ctypes.CDLL('{library}')"
    assert call(sys.executable, "-c", script, LD_PRELOAD=PRELOAD).stdout == "0 0 0 0\n"


@pytest.mark.parametrize("used, unused", [("mpich", "openmpi"), ("openmpi", "mpich")])
@pytest.mark.parametrize("order", ["idle, busy", "busy, idle"])
@pytest.mark.parametrize("binding", ["RTLD_NOW", "RTLD_LAZY"])
def test_modules_keep_their_own_mpis_and_the_one_that_runs_is_traced(tmp_path, used, unused, order, binding):
    (tmp_path / "idle.c").write_text("#include <mpi.h>\nint solve(void) { return MPI_Barrier(MPI_COMM_WORLD); }")
    idle = build(tmp_path, f"mpicc.{unused}", tmp_path / "idle.c", "-shared", "-fPIC")
    busy = build(tmp_path, f"mpicc.{used}", PROGRAMS / "waits.c", "-shared", "-fPIC")
    script = (f"from ctypes import *; import os; load = CDLL(None).dlopen; load.restype = c_void_p;"
              f"idle, busy = b'{idle}', b'{busy}'; {order} = [load(it, os.{binding}) for it in [{order}]];"
              "CDLL('', handle=busy).main(0, None)")
    check_waits(Trace(tmp_path / "t.lag", [*MPIRUN[used], "-n", 3, sys.executable, "-c", script]))


def test_a_sanitized_program_starts_whatever_its_options(tmp_path):
    program = build(tmp_path, "cc", PROGRAMS / "optional_calls.c", "-fsanitize=address")
    call(program, LD_PRELOAD=PRELOAD, ASAN_OPTIONS="detect_leaks=0")


@pytest.mark.parametrize("order", ["serial, parallel", "parallel, serial"])
def test_one_module_uses_mpi_and_another_a_stand_in(tmp_path, empty_mpi, order):
    (tmp_path / "serial.c").write_text("int MPI_Barrier(int); int solve(void) { return MPI_Barrier(7); }")
    serial = build(tmp_path, "cc", tmp_path / "serial.c", "-shared", "-fPIC", empty_mpi)
    parallel = build(tmp_path, "mpicc.mpich", PROGRAMS / "waits.c", "-shared", "-fPIC")
    script = (f"import ctypes; serial, parallel = '{serial}', '{parallel}'; {order} = map(ctypes.CDLL, [{order}]);"
              "serial.solve(); parallel.main(0, None); serial.solve()")
    check_waits(Trace(tmp_path / "t.lag", [*MPIRUN["mpich"], "-n", 3, sys.executable, "-c", script]))


def test_floating_point_flags_and_errno_stay_the_programs(tmp_path, empty_mpi):
    program = build(tmp_path, "cc", PROGRAMS / "floating_point.c", empty_mpi, *RECORDER, "-lm")
    call(program, LD_PRELOAD=PRELOAD, LAGGARD_RINGS=str(tmp_path / "rings"))


def test_a_program_of_musl_starts(tmp_path):
    program = build(tmp_path, "musl-gcc", PROGRAMS / "optional_calls.c")
    done = call("env", f"LD_PRELOAD={PRELOAD}", program)
    assert (done.stdout, done.stderr) == ("0 0 0 0\n", "")


def test_waits_take_none_of_a_programs_regions(tmp_path):
    program = build(tmp_path, "mpicc.openmpi", PROGRAMS / "many_regions.c", *RECORDER)
    totals = Trace(tmp_path / "t.lag", [*TWO_RANKS, program]).totals_ns()
    assert totals["phase1023"][1] >= 500e6


def test_a_list_of_variables_that_empties_ld_preload_leaves_ours(tmp_path):
    waits = build(tmp_path, "mpicc.openmpi", PROGRAMS / "waits.c")
    command = [*MPIRUN["openmpi"], "-n", 3, "--mca", "mca_base_env_list", "LD_PRELOAD=", waits]
    check_waits(Trace(tmp_path / "t.lag", command))


@pytest.mark.parametrize("where", ["home", "tune", "variable", "command"])
def test_open_mpis_list_of_variables_is_kept_wherever_it_is_set(tmp_path, where):
    tool = build(tmp_path, "mpicc.openmpi", PROGRAMS / "site_tool.c", "-shared", "-fPIC")
    waits = build(tmp_path, "mpicc.openmpi", PROGRAMS / "waits.c")
    passed = f"SEEN=a:b,LD_PRELOAD={tool}"
    (tmp_path / ".openmpi").mkdir()
    (tmp_path / ".openmpi/mca-params.conf").write_text(
        "mca_base_env_list_delimiter = ,\n" + f"mca_base_env_list = {passed}\n" * (where == "home"))
    (tmp_path / "tune").write_text(f"mca_base_env_list = {passed}\n")
    words = {"tune": ["--tune", tmp_path / "tune"], "command": ["--mca", "mca_base_env_list", passed]}.get(where, [])
    command = [*MPIRUN["openmpi"], "-n", 3, *words, "sh", "-c", f'[ "$SEEN" = a:b ] && exec {waits}']
    variables = {"OMPI_MCA_mca_base_env_list": passed} if where == "variable" else {}
    check_waits(Trace(tmp_path / "t.lag", command, HOME=str(tmp_path), **variables))
    assert (tmp_path / "tool.log").read_text() == "5\n" * 3


@pytest.mark.parametrize("mpi, words", [
    ("mpich", []),
    ("mpich", ["-genv", "LD_PRELOAD", "{}"]),
    ("openmpi", ["-x", "LD_PRELOAD={}"]),
    ("openmpi", ["--tune", "tune"]),
    ("mpich", ["./job"]),
], ids=["inherited", "genv", "x", "tune", "put first by a script"])
def test_a_sites_tool_works_beside_us(tmp_path, mpi, words):
    tool = build(tmp_path, f"mpicc.{mpi}", PROGRAMS / "site_tool.c", "-shared", "-fPIC")
    waits = build(tmp_path, f"mpicc.{mpi}", PROGRAMS / "waits.c")
    (tmp_path / "job").write_text(f'#!/bin/sh\nLD_PRELOAD={tool}:$LD_PRELOAD exec "$@"\n')
    (tmp_path / "job").chmod(0o755)
    (tmp_path / "tune").write_text(f"-x LD_PRELOAD={tool}\n")
    command = [*MPIRUN[mpi], "-n", 3, *(word.format(tool) for word in words), waits]
    check_waits(Trace(tmp_path / "t.lag", command, LD_PRELOAD="" if words else str(tool)))
    assert (tmp_path / "tool.log").read_text() == "5\n" * 3
