add_library(laggard_kokkos SHARED connector.cc ../mpi/loaded_object.cc)
target_include_directories(laggard_kokkos PRIVATE ..)
target_link_libraries(laggard_kokkos PRIVATE laggard_shared)
laggard_in_application(laggard_kokkos EXPORTS exports.map)
