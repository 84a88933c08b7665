# What FetchContent and add_subdirectory get: Laggard::laggard, Laggard::static, and Laggard::fortran
# if the project around has enabled Fortran. They need only the C library.

# With a VERSION here, a project without one would take ours.
project(Laggard LANGUAGES C CXX)
add_subdirectory(src/recorder/library EXCLUDE_FROM_ALL)

set(LAGGARD_FORTRAN ${CMAKE_Fortran_COMPILER_LOADED})
if(LAGGARD_FORTRAN)
  add_subdirectory(bindings/fortran EXCLUDE_FROM_ALL)
  add_library(Laggard::fortran ALIAS laggard_fortran)
endif()
