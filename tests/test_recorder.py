"""The recorder inside real programs. src/recorder's own tests hold its rules."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile

import pytest
from applications import PROGRAMS, RECORDER, Trace, as_ranks, build, call
from processes import roles_of
from under_test import BUILD, HUNG_SECONDS, LAGGARD, SOURCE, unsanitized

pytestmark = unsanitized


@pytest.fixture
def rings():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield folder


@pytest.mark.parametrize("library, exports, needs", [
    ("liblaggard.so", "laggard_|_[eE]xit$", set()),
    ("liblaggard_mpi.so", "P?MPI_|mpi_|__gmon_start__|__asan_default_options$", {"liblaggard"}),
    ("liblaggard_kokkos.so", "kokkosp_", {"liblaggard"}),
])
def test_libraries_cannot_clash_with_the_application(library, exports, needs):
    def symbols(which):
        return call("nm", "-D", "--just-symbols", "--without-symbol-versions", which, BUILD / library).stdout.split()

    assert all(re.match(exports, name) for name in symbols("--defined-only"))
    assert not [name for name in symbols("--undefined-only") if re.search("^_Z|alloc$|^sig|pthread_create", name)]
    headers = call("objdump", "-p", BUILD / library).stdout
    assert set(re.findall(r"NEEDED\s+(\w+)", headers)) == {"libc", "libpthread"} | needs
    assert "Version References" not in headers  # An older glibc would refuse to start the program.


def test_exit_goes_on_to_a_later_tool_with_its_status(tmp_path):
    (tmp_path / "tool.c").write_text(
        '#include <sys/syscall.h>\n#include <unistd.h>\n'
        'void _exit(int status) { for (;;) syscall(SYS_exit_group, status + 1); }\n')
    call("cc", "-shared", "-fPIC", tmp_path / "tool.c", "-o", tmp_path / "tool.so")
    call(sys.executable, "-c", "import os; os._exit(6)", LD_PRELOAD=f"{BUILD}/liblaggard.so:{tmp_path}/tool.so",
         status=7)


def test_the_static_recorder_offers_every_call_that_a_tool_makes():
    def calls(*what):
        return set(re.findall(r" U (laggard_\w+)", call("nm", *what).stdout))

    offered = calls(*BUILD.glob("**/laggard_static.dir/copy_note.cc.o"))
    assert calls("-D", BUILD / "liblaggard_mpi.so", BUILD / "liblaggard_kokkos.so") <= offered


@pytest.mark.parametrize("clock", ["", "monotonic"])
@pytest.mark.parametrize("linking", [RECORDER, [RECORDER[0], BUILD / "liblaggard.a"]], ids=["shared", "static"])
def test_recording_stays_out_of_the_kernel_while_the_ring_fills(tmp_path, rings, linking, clock):
    quiet = build(tmp_path, "cc", PROGRAMS / "quiet.c", *linking)
    for run in range(20):  # Which pages are mapped in by chance differs from run to run.
        call(quiet, 5000, *["fork"] * (run % 2), LAGGARD_RINGS=f"{rings}/{run}", LAGGARD_CLOCK=clock)


@pytest.mark.parametrize("fault", [signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL], ids=["live", "stopped", "dead"])
def test_recording_stays_out_of_the_kernel_whatever_the_agent_does(tmp_path, wait_until, fault):
    quiet = build(tmp_path, "cc", PROGRAMS / "quiet.c", *RECORDER)
    command = [LAGGARD, "run", "--out", tmp_path / "t.lag", "--", "sh", "-c", '"$0" 500 pause; echo $?', quiet]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as run:
        assert run.stdout.readline() == "ready\n"
        [agent] = wait_until(lambda: roles_of(run.pid, "agent"))
        os.kill(agent, fault)
        print(file=run.stdin, flush=True)
        verdict = run.stdout.readline()
        if fault == signal.SIGSTOP:
            os.kill(agent, signal.SIGCONT)
        run.communicate(timeout=HUNG_SECONDS)
    assert verdict == "0\n"
    assert call(LAGGARD, "windows", tmp_path / "t.lag", "--json").stdout.count('"saved"') == 500


def test_naming_every_region_stays_out_of_the_kernel(tmp_path, rings):
    if shutil.disk_usage(rings).free < 256 << 20:
        pytest.skip("shared memory is short")
    call(build(tmp_path, "cc", PROGRAMS / "quiet.c", *RECORDER), 5000, "names", LAGGARD_RINGS=rings)


def test_a_call_after_long_work_touches_little(tmp_path, rings):
    """With empty caches, its time follows from these counts. See journal/bugs/cold_calls_over_10_us.md."""
    mpi = build(tmp_path, "cc", PROGRAMS / "empty_mpi.c", "-shared", "-fPIC")
    program = build(tmp_path, "cc", PROGRAMS / "counted_calls.c", *RECORDER[:3], "-Wl,-z,now,--no-as-needed",
                    "-llaggard_mpi", "-llaggard", mpi)
    mark = " S 70000000,1"
    script = f'valgrind --tool=lackey --trace-mem=yes --log-fd=1 "$0" | sed -n "/^{mark}/,\\$p"'
    counts = []
    for text in call("sh", "-c", script, program, LAGGARD_RINGS=rings).stdout.split(mark)[1::2]:
        places = [int(place, 16) for place in re.findall(r"(\w+),", text)]
        counts.append((len({place // 4096 for place in places}), len({place // 64 for place in places}),
                       text.count("I")))
    assert len(counts) == 20
    # Pages, cache lines and instructions. The least is that of a known site, with no second tick ending amid the call.
    for what, own, limits in [("end", counts[0:15:3], (20, 200, 5000)), ("step", counts[1:15:3], (36, 320, 12000)),
                              ("MPI", counts[2:15:3], (40, 330, 13000)), ("name", counts[15:], (22, 100, 3500))]:
        least = [min(column) for column in zip(*own)]
        assert all(count <= limit for count, limit in zip(least, limits)), (what, least)


@pytest.mark.parametrize("status, gaps, dead", [(0, 0, 0), (1, 1, 2)])
def test_an_exit_finishes_open_handles(tmp_path, status, gaps, dead):
    program = build(tmp_path, "cc", PROGRAMS / "open_handles.c", *RECORDER, "-pthread")
    call(LAGGARD, "run", "--out", tmp_path / "t.lag", "--", program, status, status=status)
    info = json.loads(call(LAGGARD, "info", tmp_path / "t.lag", "--json").stdout)
    assert (info["steps"], info["gap_steps"], len(info["deaths"])) == (6, gaps, dead)


def test_full_tmpfs_is_a_harmless_failure(tmp_path):
    if call("unshare", "--map-root-user", "--mount", "true", status=None).returncode != 0:
        pytest.skip("cannot make a mount namespace")
    script = ('echo 0 > /proc/sys/kernel/shmmni && mount -t tmpfs -o size=8k,mode=700 none "$LAGGARD_RINGS" && "$0" &&'
              'ls -A "$LAGGARD_RINGS"')
    done = call("unshare", "--map-root-user", "--mount", "--ipc", "sh", "-c", script, BUILD / "minimal",
                LAGGARD_RINGS=str(tmp_path))
    assert re.fullmatch("laggard: .*No space left on device\n", done.stderr)
    assert done.stdout == "unlisted\n"  # The word of it, which takes no room.


def test_minimal_example_names_the_rank_that_it_slows(tmp_path):
    # On a busy machine other ranks really do stall too. test_run.py runs it on the real clock.
    minimal = build(tmp_path, "cc", SOURCE / "examples" / "minimal.c", PROGRAMS / "quiet_machine.c", *RECORDER)
    trace = Trace(tmp_path / "t.lag", as_ranks(minimal, 4), LAGGARD_CLOCK="monotonic")
    assert trace.states() == ["saved"] * 50
    [only] = trace.read("stragglers")
    assert (only["ranks"], only["region"], only["first_step"], only["steps"]) == ([2], "solve", 20, 10)
    assert only["ns"] == 600_000_000


@pytest.mark.parametrize("around", ["", "TORCHELASTIC_RUN_ID=none SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=1"],
                         ids=["alone", "inside srun"])
def test_torchruns_workers_make_one_trace(tmp_path, around):
    program = build(tmp_path, "cc", SOURCE / "examples" / "minimal.c", *RECORDER)
    workers = f"for rank in 0 1 2 3; do {around} RANK=$rank WORLD_SIZE=4 {program} & done; wait"
    assert Trace(tmp_path / "t.lag", ["sh", "-c", workers]).read("info")[0]["ranks"] == 4


def test_each_launch_gets_a_trace(tmp_path):
    trace = Trace(tmp_path / "t.lag", ["sh", "-c", '"$0" && "$0"', BUILD / "minimal"])
    assert "not traced" not in trace.run.stderr
    traces = sorted(tmp_path.glob("*.lag"))
    assert [call(LAGGARD, "windows", path, "--json").stdout.count('"saved"') for path in traces] == [50, 50]


def test_fortran_names_threads_and_labels(tmp_path):
    module = BUILD / "bindings" / "fortran"
    names = build(tmp_path, "gfortran", PROGRAMS / "names.f90", "-fopenmp", f"-I{module}",
                  module / "liblaggard_fortran.a", *RECORDER)
    trace = Trace(tmp_path / "t.lag", as_ranks(names, 2))
    assert trace.kinds() == {"sea ice": "work", "halo": "wait", "x" * 255: "work"}
    totals = trace.totals_ns()
    assert totals["sea ice"] == {0: 2000, 1: 2002}
    assert totals["halo"] == {0: 500_000_000, 1: 500_000_000}
    assert +totals["x" * 255] == {1: 3}
    assert [window["label"] for window in trace.read("windows")] == [7001, 7002]
    assert [group["name"] for group in trace.read("info")[0]["groups"]] == ["sea"]


def test_fortran_module_is_standard(tmp_path):
    call("gfortran", "-std=f2008", "-Wall", "-Werror", "-c", SOURCE / "bindings/fortran/laggard.f90", cwd=tmp_path)


def test_kokkos_regions_are_traced(tmp_path):
    program = build(tmp_path, "mpicxx.openmpi", PROGRAMS / "kokkos_regions.cc", "-I/usr/include/trilinos",
                    "-ltrilinos_kokkoscore")
    trace = Trace(tmp_path / "t.lag", as_ranks(program, 2), ["--kokkos"], LAGGARD_KOKKOS_STEP="time step",
                  LAGGARD_KOKKOS_WAIT="force,halo")
    assert trace.kinds() == {"main": "work", "time step": "work", "forces": "work", "halo": "wait"}
    assert trace.states() == ["saved"] * 3
    assert all(line["ns"][1] > 0 for line in trace.read("slowest"))
    assert trace.read("info")[0]["unbalanced_calls"] == 0


def test_tracing_kokkos_regions_adds_no_fence(tmp_path):
    program = build(tmp_path, "mpicxx.openmpi", PROGRAMS / "kokkos_fences.cc", "-I/usr/include/trilinos",
                    "-ltrilinos_kokkoscore")
    trace = Trace(tmp_path / "t.lag", as_ranks(program, 1), ["--kokkos"], LAGGARD_KOKKOS_STEP="time step")
    assert trace.run.stdout.split() == ["0", "1"] and trace.states() == ["saved"] * 3
