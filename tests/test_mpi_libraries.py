"""The libraries around an unmodified program take none of its names, time or steps."""

import shutil

import pytest
from applications import MAY_SAMPLE, MPI_LIBRARY, MPIRUN, PROGRAMS, Trace, build, call
from under_test import LAGGARD, unsanitized

pytestmark = unsanitized
sampled = pytest.mark.skipif(not MAY_SAMPLE, reason="the kernel refuses to sample")
ONE_RANK = [*MPIRUN["mpich"], "-n", 1]


def gpu_program(folder, driver, *flags):
    call("cc", "-O1", "-s", "-shared", "-fPIC", PROGRAMS / "gpu_driver.c", "-o", folder / driver)
    return build(folder, "mpicc.mpich", PROGRAMS / "gpu_program.c", folder / driver, *flags)


def gpu_regions(trace):
    return {region["name"]: region.get("parent") for region in trace.read("info")[0]["regions"] if region.get("gpu")}


def check_parts_of_callers(trace):
    assert gpu_regions(trace).items() >= {("advect (GPU)", "advect"), ("diffuse (GPU)", "diffuse")}
    totals = trace.totals_ns()
    assert totals["diffuse (GPU)"][0] > totals["advect (GPU)"][0] > 0
    assert totals["diffuse (GPU)"][0] + totals["advect (GPU)"][0] > 0.5 * trace.work_ns()[0]


@sampled
@pytest.mark.parametrize("words", [[], ["sleep"]], ids=["spinning", "asleep"])
def test_time_in_a_gpus_driver_is_a_marked_part_of_its_caller(tmp_path, words):
    check_parts_of_callers(Trace(tmp_path / "t.lag", [*ONE_RANK, gpu_program(tmp_path, "libunheard_of.so"), *words]))


@sampled
@pytest.mark.parametrize("how", ["-shared", "-c"], ids=["shared", "static"])
def test_time_in_a_gpus_routines_is_a_marked_part_of_their_caller(tmp_path, how):
    routines = tmp_path / "routines"
    call("cc", "-O1", how, "-fPIC", PROGRAMS / "gpu_routines.c", "-o", routines)
    program = gpu_program(tmp_path, "libunheard_of.so", "-DUSE_GPU=cublasSdot_v2", routines,
                          tmp_path / "libunheard_of.so")
    check_parts_of_callers(Trace(tmp_path / "t.lag", [*ONE_RANK, program]))


@pytest.mark.parametrize("driver, is_marked", [("libcuda.so.1", True), ("libunheard_of.so", False)])
def test_own_regions_are_marked_beside_a_gpus_driver(tmp_path, driver, is_marked):
    trace = Trace(tmp_path / "t.lag", [*ONE_RANK, gpu_program(tmp_path, driver, "-DOWN_REGIONS", *MPI_LIBRARY)])
    assert ("kernels" in gpu_regions(trace)) == is_marked


def test_refused_samples_do_not_hide_a_gpu(tmp_path):
    refusing = build(tmp_path, "cc", PROGRAMS / "without_perf_events.c")
    program = gpu_program(tmp_path, "libcuda.so.1")
    run = call(refusing, LAGGARD, "run", "--out", "t.lag", "--", *ONE_RANK, program, cwd=tmp_path)
    assert "main" in gpu_regions(Trace.of_file(tmp_path / "t.lag")) and "perf_event_paranoid" in run.stderr


def cut_after_last_segment(library):
    loads = [line.split() for line in call("readelf", "-lW", library).stdout.splitlines() if " LOAD " in line]
    call("truncate", "-s", max(int(load[1], 16) + int(load[4], 16) for load in loads), library)


@sampled
@pytest.mark.parametrize("keeps_soname", [True, False], ids=["cut copy", "another vendor's"])
def test_openmps_library_is_known_under_any_name(tmp_path, keeps_soname):
    program = build(tmp_path, "mpicc.mpich", PROGRAMS / "unmodified.c", "-g", "-fopenmp")
    copy = tmp_path / "unheard_of"
    shutil.copy(call("cc", "-print-file-name=libgomp.so.1").stdout.strip(), copy)
    cut_after_last_segment(copy)
    if not keeps_soname:
        for file in [copy, program]:
            file.write_bytes(file.read_bytes().replace(b"libgomp.so.1", b"libsome.so.1"))
    (tmp_path / ("libgomp.so.1" if keeps_soname else "libsome.so.1")).symlink_to(copy)
    trace = Trace(tmp_path / "t.lag", [*ONE_RANK, "env", f"LD_LIBRARY_PATH={tmp_path}", program, "uneven_threads"],
                  OMP_WAIT_POLICY="active")
    names = list(trace.kinds())
    assert "sea_ice" in names and not [name for name in names if "unheard_of" in name or "GOMP" in name]


@pytest.mark.parametrize("mpi", MPIRUN)
def test_a_tools_report_makes_no_steps(tmp_path, mpi):
    tool = build(tmp_path, f"mpicc.{mpi}", PROGRAMS / "reporting_tool.c", "-shared", "-fPIC")
    program = build(tmp_path, f"mpicc.{mpi}", PROGRAMS / "unmodified.c", "-Wl,--no-as-needed", tool)
    trace = Trace(tmp_path / "t.lag", [*MPIRUN[mpi], "-n", 1, program, "blocked"], ["--mpi-step", "MPI_Allreduce"])
    assert trace.run.stdout == "reported\n" and trace.states() == ["saved"] * 30
