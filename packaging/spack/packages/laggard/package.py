"""Spack recipe. docs/install.md says how to add it to a package repository."""

# Only this form of import gives CMakePackage both before and after Spack 1.0.
# flake8: noqa: F403,F405
from spack.package import *


class Laggard(CMakePackage):
    """Shows which processes of a parallel run fall behind, in which code regions, and when."""

    license("MIT")

    # Built from a checkout, with `spack dev-build` or `spack develop`.
    version("1.5.0")

    variant("fortran", default=True, description="Build the Fortran module")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build", when="+fortran")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")
    conflicts("%gcc@:10", msg="Laggard is written in C++20")

    # The MPI library and the Kokkos connector need neither MPI nor Kokkos.
    depends_on("boost@1.74:")
    depends_on("cli11@2.1:")
    depends_on("elfutils@0.176:")
    depends_on("fmt@8.1:")
    depends_on("nlohmann-json@3.10:")
    depends_on("openssl@3:")
    depends_on("protobuf@3.21:")  # Which Spack now calls 21, a higher number still.
    depends_on("spdlog@1.10:")
    depends_on("intel-tbb@2021:")
    depends_on("xxhash@0.8:")
    depends_on("zstd")

    def cmake_args(self) -> list[str]:
        return [self.define("LAGGARD_TESTS", False), self.define_from_variant("LAGGARD_FORTRAN", "fortran")]
