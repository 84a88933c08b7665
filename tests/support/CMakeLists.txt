# Builders and fakes that tests and benchmarks share.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(laggard_support STATIC ${sources})
target_include_directories(laggard_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
target_link_libraries(laggard_support PUBLIC laggard_query laggard_tree)
