laggard_component(net laggard_format Boost::headers OpenSSL::SSL Threads::Threads nlohmann_json::nlohmann_json
                  spdlog::spdlog)
