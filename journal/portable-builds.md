# One tarball for the machines that sites run

**Problem.** Laggard built only on Debian 12. Clusters mostly run RHEL 8 or SLES 15, their users have
no root, and their compilers and libraries come from modules of any age.

| Option | For | Against |
|---|---|---|
| Link the program statically (not built) | One file | conda-forge has no static Abseil or oneTBB, static glibc cannot resolve host names through NSS, and the Python reader must be a shared library anyway |
| Build in a container of an old distribution (not built) | Familiar | Needs a container engine, and a C++20 compiler and all libraries built there |
| conda-forge's compilers with its glibc 2.28 sysroot, and its libraries bundled (chosen) | The same build checks the newest compiler and libraries. 12 MB | Needs `micromamba` where the tarball is made |

The bundled libraries get names of their own, such as `libstdc++-laggard.so.6`. The loader takes
whatever library of a name is in the process already, and Python has usually loaded the system's
older libstdc++ and libssl by the time it loads our reader. They lie in `lib/laggard`, so that a
program which links the recorder from `lib` never finds them.

**What had to change** was less than we guessed: one `closefrom`, `fmt::localtime`, fmt's `{:?}`, two
includes, Protobuf's own CMake files, and `-lpthread -ldl` for the preloaded libraries. Those are now
linked with `--no-undefined`, since a missing symbol had shown only by killing a user's program.
libcsv was the one library that neither Spack nor conda-forge had. A Boost.Spirit grammar replaced
it, and replaying 2 million rows went from 2.5 to 3.0 s of processor time.

The golden files decoded alike at the first try with g++ 16 and on aarch64.

**The Fortran module** is left out, because a compiled one suits only its own compiler. CMake's
`Laggard::fortran` compiles the source in the user's build instead.

**aarch64.** Debian's arm64 libraries are unpacked into the build folder. With their `libc6-dev` the
cross compiler mixed two releases of the pthread headers, so it keeps its own C library.

**Spack.** It renumbered Protobuf 3.21 as 21. `@3.21:` admits both numberings. The recipe was
concretized with Spack 0.23, and its versions were compared by reading with the packages of July
2026. It has not been built under Spack.
