laggard_component(paths laggard_format laggard_recorder PkgConfig::libdw spdlog::spdlog nlohmann_json::nlohmann_json)
