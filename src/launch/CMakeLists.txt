laggard_component(launch laggard_analysis laggard_simulate laggard_store laggard_tree
                  nlohmann_json::nlohmann_json)
file(GLOB sources CONFIGURE_DEPENDS */*.cc)
file(GLOB tests CONFIGURE_DEPENDS */*_test.cc)
list(REMOVE_ITEM sources ${tests})
target_sources(laggard_launch PRIVATE ${sources})
if(LAGGARD_TESTS)
  target_sources(launch_test PRIVATE ${tests})
endif()
