"""The tarball runs on glibc 2.28 alone, and other compilers, libraries and processors decode alike.

`make portable` builds what these need.
"""

import pytest
from applications import PROGRAMS, Trace, as_ranks, build, call
from site_of_hosts import Site, namespaces_work
from stepper import require_steps
from test_golden_traces import DIGESTS, GOLDEN, digests_of
from under_test import SOURCE

needs_root = pytest.mark.skipif(not namespaces_work(), reason="making a file tree or hosts needs root")

TOOLS = SOURCE / "build-conda" / "tarball"
OLD_COMPILER = TOOLS / "bin" / "x86_64-conda-linux-gnu-cc"
OPEN_MPI_5 = SOURCE / "build-conda" / "openmpi"
AARCH64 = SOURCE / "build-aarch64"

# A file tree with glibc 2.28, Open MPI and a shell, and none of this machine's libraries.
OLD_SYSTEM = f"""
set -e
mkdir -p root/{{lib64,bin,proc,dev,sys,tmp,etc,job,opt/tracer}} root/{OPEN_MPI_5}
mount --bind -o ro {TOOLS}/x86_64-conda-linux-gnu/sysroot/lib64 root/lib64
mount --bind -o ro {OPEN_MPI_5} root/{OPEN_MPI_5}
mount --bind -o ro "$1" root/opt/tracer
mount --bind job root/job
for folder in proc dev sys; do mount --rbind /$folder root/$folder; done
ln -s {OPEN_MPI_5}/bin/bash root/bin/sh
echo nobody:x:65534:65534::/job:/bin/sh > root/etc/passwd
echo 127.0.0.1 localhost "$(hostname)" > root/etc/hosts
chmod 777 job root/tmp
exec chroot --userspec=65534:65534 root {OPEN_MPI_5}/bin/env -i -C /job HOME=/job PMIX_MCA_gds=hash \
    PATH=/opt/tracer/bin:{OPEN_MPI_5}/bin:/bin sh -ec "$2"
"""


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unpacked")
    call("tar", "--extract", "--file", SOURCE / "build" / "laggard.tar.gz", "--directory", folder)
    return folder / "laggard"


@needs_root
def test_the_tarball_traces_an_mpi_program_on_glibc_2_28_without_root(laggard, prefix, tmp_path):
    (tmp_path / "job").mkdir()
    call(OPEN_MPI_5 / "bin" / "mpicc", PROGRAMS / "waits.c", "-o", tmp_path / "job" / "waits",
         OMPI_CC=str(OLD_COMPILER))
    job = """/lib64/libc.so.6
             laggard run --out t.lag --mpi -- mpirun --oversubscribe --bind-to none --mca btl self,sm -n 3 ./waits
             laggard report t.lag"""
    done = call("unshare", "--mount", "bash", "-c", OLD_SYSTEM, "enter", prefix, job, cwd=tmp_path)
    assert "version 2.28" in done.stdout
    laggard.path = prefix / "bin" / "laggard"
    assert [entry["ranks"][0] for entry in laggard.json("slowest", "job/t.lag", "--total")[:5]] == [1] * 5
    assert any("main" in region["name"] for region in laggard.json("info", "job/t.lag")[0]["regions"])


def test_this_machines_libraries_record_on_glibc_2_28(tmp_path):
    old = TOOLS / "x86_64-conda-linux-gnu" / "sysroot" / "lib64"
    mpi = build(tmp_path, OLD_COMPILER, PROGRAMS / "empty_mpi.c", "-shared", "-fPIC")
    program = build(tmp_path, OLD_COMPILER, PROGRAMS / "quiet_mpi.c", mpi, "-Wl,-z,now")
    call(old / "ld-linux-x86-64.so.2", "--library-path", old, program,
         LD_PRELOAD=str(SOURCE / "build" / "liblaggard_mpi.so"), LAGGARD_RINGS=str(tmp_path / "rings"))
    assert (tmp_path / "rings" / "0.ring").read_bytes().count(b"paths-") > 10


def test_the_mpi_library_records_on_aarch64(tmp_path):
    compiler = "aarch64-linux-gnu-gcc"
    mpi = build(tmp_path, compiler, PROGRAMS / "empty_mpi.c", "-shared", "-fPIC")
    program = build(tmp_path, compiler, PROGRAMS / "floating_point.c", mpi, f"-I{SOURCE}/include",
                    AARCH64 / "liblaggard.so", "-lm")
    call("qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", "-E", f"LD_PRELOAD={AARCH64}/liblaggard_mpi.so",
         "-E", f"LD_LIBRARY_PATH={AARCH64}", program, LAGGARD_RINGS=str(tmp_path / "rings"))
    assert (tmp_path / "rings" / "0.ring").read_bytes().count(b"paths-") >= 2


@pytest.mark.parametrize("python", ["python3.8", "python3.10", "python3.12", "python3.13", "python3.15"])
def test_the_agent_reads_the_frames_of_each_python(python):
    folder = SOURCE / "build-conda" / python / "bin"
    assert (folder / "python3").exists()
    done = call(SOURCE / "build" / "paths_test", "--gtest_filter=Interpreter.*", PATH=f"{folder}:/bin")
    assert "[  PASSED  ] 0" not in done.stdout


def test_programs_build_against_the_tarball_with_this_machines_compilers(prefix, tmp_path):
    call("cmake", "-S", prefix / "share/doc/laggard/examples", "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}")
    call("cmake", "--build", tmp_path)
    for program in "minimal", "minimal_cpp", "minimal_fortran":
        trace = Trace(tmp_path / f"{program}.lag", as_ranks(tmp_path / program, 3), laggard=prefix / "bin" / "laggard")
        assert trace.states() == ["saved"] * 50


def test_the_tarballs_python_package_works_beside_older_libraries(prefix):
    script = f"import pandas, ssl, laggard; print(laggard.open({str(GOLDEN / 'small.lag')!r}).report()['ranks'])"
    assert call("/usr/bin/python3", "-c", script, PYTHONPATH=f"{prefix}/lib/python3/dist-packages").stdout == "70\n"


@needs_root
@pytest.mark.parametrize("launcher", ["mpirun", "prterun"])
def test_open_mpi_5_reaches_the_hosts_of_its_default_host_file(laggard, prefix, tmp_path, launcher):
    laggard.path = prefix / "bin" / "laggard"
    call("cc", SOURCE / "tests/stepper/stepper.c", f"-I{prefix}/include", prefix / "lib/liblaggard.a", "-o", "stepper",
         cwd=tmp_path)
    (tmp_path / "nodes").write_text("n0 slots=2\nn1 slots=2\nn2 slots=2\n")
    site = Site(tmp_path, host_count=3)
    try:
        site.run(f"PRTE_MCA_prte_default_hostfile=$PWD/nodes PRTE_MCA_plm_ssh_agent={site.remote_shell} "
                 f"{laggard} run --out t.lag -- {OPEN_MPI_5}/bin/{launcher} --allow-run-as-root -n 6 ./stepper 30 10")
    finally:
        site.close()
    require_steps(laggard, "t.lag", 6, 30)


@pytest.mark.parametrize("name", DIGESTS)
@pytest.mark.parametrize("made_as", ["tarball", "aarch64"])
def test_a_golden_trace_reads_alike(laggard, prefix, made_as, name):
    laggard.path = prefix / "bin" / "laggard" if made_as == "tarball" else AARCH64 / "emulated_laggard"
    assert digests_of(laggard, GOLDEN / name) == DIGESTS[name]


@pytest.mark.parametrize("program", [SOURCE / "build-tarball" / "codec_test", AARCH64 / "emulated_codec_test"])
def test_the_golden_blocks_decode_alike(program):
    assert "[  PASSED  ] 0" not in call(program, "--gtest_filter=Golden*").stdout


def test_a_new_trace_reads_alike_on_both_processors(laggard, prefix):
    laggard.path = prefix / "bin" / "laggard"
    laggard("simulate", "--pattern", "tidewater", "--ranks", 300, "--steps", 70, "--out", "t.lag")
    here = digests_of(laggard, "t.lag")
    laggard.path = AARCH64 / "emulated_laggard"
    assert digests_of(laggard, "t.lag") == here
