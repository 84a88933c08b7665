# Built without MPI, and like liblaggard without the C++ run-time library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(borrowed clock layout process)
  list(APPEND sources ${PROJECT_SOURCE_DIR}/src/recorder/library/${borrowed}.cc)
endforeach()
list(APPEND sources ${PROJECT_SOURCE_DIR}/src/launch/site/srun_words.cc)
add_library(laggard_mpi SHARED ${sources})
target_include_directories(laggard_mpi PRIVATE ${PROJECT_SOURCE_DIR}/src ${xxhash_INCLUDE_DIRS})
target_link_libraries(laggard_mpi PUBLIC laggard_shared PRIVATE Boost::headers)
laggard_in_application(laggard_mpi EXPORTS exports.map)
# If the wrappers were all that a program used of MPI, the linker would otherwise leave MPI out.
target_link_options(laggard_mpi INTERFACE LINKER:--no-as-needed)
