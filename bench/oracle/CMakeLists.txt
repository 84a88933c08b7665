add_executable(clocked_trace clocked_trace.cc)
target_link_libraries(clocked_trace PRIVATE laggard_import laggard_support CLI11::CLI11)
