# The shared library comes first, so that the calls are timed as applications make them.
add_executable(recorder_calls calls.cc)
target_link_libraries(recorder_calls PRIVATE laggard_shared laggard_recorder)

add_executable(busy_ranks busy_ranks.cc)
target_link_libraries(busy_ranks PRIVATE laggard_shared)

add_executable(long_region long_region.c)
target_link_libraries(long_region PRIVATE laggard_shared)

add_executable(cold_calls cold_calls.c)
target_link_libraries(cold_calls PRIVATE laggard_shared)
