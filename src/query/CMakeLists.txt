laggard_component(query laggard_format laggard_summary laggard_codec nlohmann_json::nlohmann_json TBB::tbb)
set_source_files_properties(stored_sums.cc PROPERTIES COMPILE_DEFINITIONS LAGGARD_VERSION="${PROJECT_VERSION}")
