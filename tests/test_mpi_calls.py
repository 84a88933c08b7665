"""The MPI library's list of calls, against the installed MPIs. A call that it misses would count as work."""

import re

import pytest
from applications import MPIRUN, PROGRAMS, build, call
from under_test import BUILD, SOURCE

pytestmark = pytest.mark.parametrize("mpi", MPIRUN)

EXPANDED = call("cpp", "-P", "-imacros", "boost/preprocessor/arithmetic.hpp", SOURCE / "src/paths/calls.inc").stdout
LINES = re.findall(r"((?:COLLECTIVE|POLL|WAIT)\((\w+),[^)]*\))", EXPANDED)

# What never waits for another process. A new call of MPI's fails the test until it is here or in the list.
LOCAL = re.compile(r"""
    (T|Type|Group|Info|Status|Errhandler|Error|Op|Attr|Keyval|Abi|Add|Remove|Get|Grequest|Aint)_(?!accumulate)\w+
  | \w+_(c2f|f2c|toint|fromint|errhandler|keyval|attr|name) | \w+_get_\w+ | \w+_i(flush_buffer)
  | (Pack|Unpack)\w* | (Send|Bsend|Rsend|Ssend|Recv|Psend|Precv)_init | \w+_attach(_buffer)? | Win_detach
  | Session_set_info
  | Comm_(compare|group|rank|size|remote_group|remote_size|test_inter) | Cart_(coords|get|map|rank|shift)
  | Cartdim_get | Dims_create | Topo_test | Graph_(get|map|neighbors\w*) | Graphdims_get | Dist_graph_neighbors\w*
  | Abort | Address | Alloc_mem | Free_mem | Buffer_iflush | Cancel | Request_free | Test_cancelled | Reduce_local
  | Initialized | Finalized | Is_thread_main | Query_thread | Open_port | Close_port | Register_datarep
  | Win_shared_query | File_(delete|seek|i?(read|write)(_at|_shared)?) | [A-Z_]+
""", re.X)


def declared_calls(mpi):
    header = call(f"mpicc.{mpi}", "-E", "-P", "-include", "mpi.h", "-xc", "/dev/null").stdout
    return set(re.findall(r"\bint\s+MPI_(\w+)\s*\(", header))


def symbols_of(library):
    return set(call("nm", "--dynamic", "--defined-only", "--just-symbols", library).stdout.split())


def test_every_call_that_can_wait_is_wrapped(mpi):
    wrapped = symbols_of(BUILD / "liblaggard_mpi.so")
    missed = {name for name in declared_calls(mpi) if f"MPI_{name}" not in wrapped}
    assert {name for name in missed if not LOCAL.fullmatch(name.removesuffix("_c"))} == set()
    assert {name for name in missed if f"MPI_{name.removesuffix('_c')}" in wrapped} == set()


def test_every_fortran_name_of_a_listed_call_is_wrapped(tmp_path, mpi):
    program = build(tmp_path, f"mpif90.{mpi}", PROGRAMS / "waits.F90", "-DUSE_MPI_F08", "-Wl,--no-as-needed")
    libraries = re.findall(r"libmpi\S* => (\S+)", call("ldd", program).stdout)
    defined = set().union(*map(symbols_of, libraries))
    listed = re.compile(f"mpi_({'|'.join(name.lower() for _, name in LINES)})(_c)?(_f08(ts)?(_large)?)?_")
    needed = set(filter(listed.fullmatch, defined))
    assert len(needed) > 250
    assert needed - symbols_of(BUILD / "liblaggard_mpi.so") == set()


def test_arguments_agree_with_the_header(tmp_path, mpi):
    declared = declared_calls(mpi)
    lines = [line.replace(f"({name},", f"({form},") for line, name in LINES for form in (name, f"{name}_c")
             if form in declared]
    assert len(lines) > 150
    (tmp_path / "declared.cc").write_text("\n".join(lines) + "\n")
    call(f"mpicxx.{mpi}", "-fsyntax-only", "-include", PROGRAMS / "mpi_arguments.cc", tmp_path / "declared.cc")
