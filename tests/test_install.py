"""An installed Laggard traces programs that are built against it, away from the checkout."""

import pytest
from applications import MPIRUN, PROGRAMS, Trace, as_ranks, build, call
from under_test import BUILD, SOURCE, unsanitized

pytestmark = unsanitized


def check_example(prefix, program):
    trace = Trace(program.with_suffix(".lag"), as_ranks(program, 3), laggard=prefix / "bin" / "laggard")
    assert trace.states() == ["saved"] * 50
    assert set(trace.kinds()) == {"advect", "solve"}
    assert str(BUILD) not in call("ldd", program).stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("installed")
    call("cmake", "--install", BUILD, "--prefix", folder / "first")
    return (folder / "first").rename(folder / "moved")


def pkg_config(prefix, package):
    folder = next(prefix.rglob("laggard.pc")).parent
    return call("pkg-config", "--cflags", "--libs", package, PKG_CONFIG_PATH=str(folder)).stdout.split()


@pytest.mark.parametrize("compiler, example, package", [
    ("cc", "minimal.c", "laggard"), ("c++", "minimal.cc", "laggard"), ("gfortran", "minimal.f90", "laggard-fortran"),
])
def test_pkg_config(tmp_path, prefix, compiler, example, package):
    source = prefix / "share/doc/laggard/examples" / example
    check_example(prefix, build(tmp_path, compiler, source, *pkg_config(prefix, package)))


def test_mpi_library_linked_and_preloaded(tmp_path, prefix):
    for name, libraries, flags in ("linked", pkg_config(prefix, "laggard-mpi"), []), ("preloaded", [], ["--mpi"]):
        waits = build(tmp_path, "mpicc.mpich", PROGRAMS / "waits.c", *libraries)
        trace = Trace(tmp_path / f"{name}.lag", [*MPIRUN["mpich"], "-n", 2, waits], flags,
                      laggard=prefix / "bin" / "laggard")
        assert trace.states() == ["saved"] * 5


def test_debian_package_with_cmake(tmp_path):
    call("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path)
    package = next(tmp_path.glob("laggard_*.deb"))
    assert "libc6" in call("dpkg-deb", "--field", package, "Depends").stdout
    call("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root" / "usr"
    examples = tmp_path / "examples"
    call("cmake", "-S", prefix / "share/doc/laggard/examples", "-B", examples, f"-DCMAKE_PREFIX_PATH={prefix}")
    call("cmake", "--build", examples)
    for program in "minimal", "minimal_cpp", "minimal_fortran":
        check_example(prefix, examples / program)
    script = "import laggard; print(laggard.__file__, laggard.open('examples/minimal.lag').report()['ranks'])"
    said = call("/usr/bin/python3", "-c", script, cwd=tmp_path, PYTHONPATH=f"{prefix}/lib/python3/dist-packages").stdout
    assert said.startswith(str(prefix)) and said.endswith(" 3\n")


PARENT = """
cmake_minimum_required(VERSION 3.25)
project(Ocean LANGUAGES C CXX Fortran)
enable_testing()
include(FetchContent)
if(REPOSITORY)
  FetchContent_Declare(laggard GIT_REPOSITORY file://${REPOSITORY} GIT_TAG main)
  FetchContent_MakeAvailable(laggard)
  set(examples ${laggard_SOURCE_DIR}/examples)
  add_executable(shared ${examples}/minimal.c)
  target_link_libraries(shared PRIVATE Laggard::laggard)
  add_executable(static ${examples}/minimal.c)
  target_link_libraries(static PRIVATE Laggard::static)
  add_executable(fortran ${examples}/minimal.f90)
  target_link_libraries(fortran PRIVATE Laggard::fortran)
endif()
"""


def settings_of(build_folder):
    lines = (build_folder / "CMakeCache.txt").read_text().replace(str(build_folder), "").splitlines()
    ours = ("Laggard_", "FETCHCONTENT_", "GIT_", "REPOSITORY", "CMAKE_NUMBER_OF_MAKEFILES", "#", "//")
    return {line for line in lines if not line.startswith(ours)}


def test_fetch_content_builds_only_the_recorder_and_changes_nothing_else(tmp_path):
    repository, alone, fetching = tmp_path / "repository", tmp_path / "alone", tmp_path / "fetching"
    repository.mkdir()
    call("cp", "-r", *(SOURCE / name for name in "CMakeLists.txt bindings cmake examples include src".split()),
         repository)
    call("sh", "-c", "git init -b main && git add . && git -c user.name=test -c user.email=test commit -m all",
         cwd=repository)
    (tmp_path / "CMakeLists.txt").write_text(PARENT)
    call("cmake", "-S", tmp_path, "-B", alone, "-G", "Ninja")
    call("cmake", "-S", tmp_path, "-B", fetching, "-G", "Ninja", f"-DREPOSITORY={repository}")
    assert settings_of(fetching) == settings_of(alone)

    call("cmake", "--build", fetching)
    built = {path.name.split(".")[0] for path in fetching.glob("_deps/laggard-build/**/lib*.*")}
    assert built == {"liblaggard", "liblaggard_fortran"}
    assert "Total Tests: 0" in call("ctest", "--test-dir", fetching, "-N").stdout
    call("cmake", "--install", fetching, "--prefix", tmp_path / "installed")
    assert not (tmp_path / "installed").exists()
    for program in "shared", "static", "fortran":
        assert Trace(tmp_path / f"{program}.lag", as_ranks(fetching / program, 3)).states() == ["saved"] * 50
