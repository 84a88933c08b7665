# Also a project of its own, to build against an installed Laggard:
#   cmake -S examples -B build-examples -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build-examples
cmake_minimum_required(VERSION 3.25)
if(NOT TARGET Laggard::laggard)
  project(LaggardExamples LANGUAGES C CXX Fortran)
  find_package(Laggard 1 REQUIRED)
  add_executable(minimal_fortran minimal.f90)
  target_link_libraries(minimal_fortran PRIVATE Laggard::fortran)
endif()

add_executable(minimal minimal.c)
target_link_libraries(minimal PRIVATE Laggard::laggard)

add_executable(minimal_cpp minimal.cc)
target_link_libraries(minimal_cpp PRIVATE Laggard::laggard)
