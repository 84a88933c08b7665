laggard_component(launch laggard_analysis laggard_salvage laggard_simulate laggard_store laggard_tree
                  nlohmann_json::nlohmann_json)
add_subdirectory(witness)
