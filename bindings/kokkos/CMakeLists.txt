add_library(laggard_kokkos SHARED connector.cc ../mpi/loaded_object.cc ../mpi/recorder_copies.cc)
target_include_directories(laggard_kokkos PRIVATE .. ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(laggard_kokkos PRIVATE laggard_shared)
laggard_in_application(laggard_kokkos EXPORTS exports.map)
