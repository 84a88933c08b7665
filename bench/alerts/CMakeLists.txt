add_executable(alerts_bench alerts_bench.cc program.cc)
target_link_libraries(alerts_bench PRIVATE laggard_import laggard_support CLI11::CLI11)
