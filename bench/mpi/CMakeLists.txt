add_library(empty_mpi SHARED ${PROJECT_SOURCE_DIR}/tests/programs/empty_mpi.c)
add_executable(bench_mpi_calls calls.c)
target_link_libraries(bench_mpi_calls PRIVATE empty_mpi)
