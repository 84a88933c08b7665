add_executable(viewer_traces viewer_traces.cc)
target_link_libraries(viewer_traces PRIVATE laggard_support)

add_executable(random_trace ${PROJECT_SOURCE_DIR}/bench/random_trace.cc)
target_link_libraries(random_trace PRIVATE laggard_support)
