cmake_minimum_required(VERSION 3.25)
set(LAGGARD_VERSION 1.5.0)
string(REGEX MATCH "^[0-9]+" LAGGARD_MAJOR_VERSION ${LAGGARD_VERSION})
include(cmake/Application.cmake)

# Inside another project only the recorder is built, and that project's settings stay as they are.
if(NOT CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR AND NOT LAGGARD_PROGRAM)
  include(cmake/Subproject.cmake)
  return()
endif()

project(Laggard VERSION ${LAGGARD_VERSION} LANGUAGES C CXX
        DESCRIPTION "Shows which processes of a parallel run fall behind, where and when")

option(LAGGARD_TESTS "Build the tests" ON)
option(LAGGARD_BENCH "Build the benchmarks along with the tests" ON)
set(LAGGARD_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra>")
# These follow a site's own flags, and undo them: floats must round alike wherever a trace is read,
# a fused multiply-add rounds differently, and gaps are NaN.
add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:-fno-fast-math;-ffp-contract=off>")
if(LAGGARD_SANITIZE)
  add_compile_options(-fsanitize=${LAGGARD_SANITIZE} -fno-sanitize-recover=all)
  # Instrumented code gives g++ false alarms of this kind, in the standard library too.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${LAGGARD_SANITIZE})
endif()

include(GNUInstallDirs)
include(cmake/Dependencies.cmake)
include(cmake/Components.cmake)

include(CheckLanguage)
include(CMakeDependentOption)
check_language(Fortran)
cmake_dependent_option(LAGGARD_FORTRAN "Build the Fortran module" ON
                       "CMAKE_Fortran_COMPILER;NOT LAGGARD_SANITIZE" OFF)
if(LAGGARD_FORTRAN)
  enable_language(Fortran)
endif()

# In the order of the data's way: each folder uses only those before it.
foreach(folder model entropy summary codec format recorder segment paths net store tree agent
               query analysis view import simulate salvage launch cli)
  add_subdirectory(src/${folder})
endforeach()
foreach(folder bindings examples packaging)
  add_subdirectory(${folder})
endforeach()
if(LAGGARD_TESTS)
  add_subdirectory(tests)
  if(LAGGARD_BENCH)
    add_subdirectory(bench)
  endif()
endif()
