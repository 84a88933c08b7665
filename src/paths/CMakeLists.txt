laggard_component(paths laggard_recorder PkgConfig::libdw spdlog::spdlog nlohmann_json::nlohmann_json)
