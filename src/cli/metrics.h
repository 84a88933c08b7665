// A status in Prometheus's text format. A pure function.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

namespace laggard::cli {

// `status` is what `laggard status --json` prints.
std::string to_prometheus(const nlohmann::ordered_json& status);

}  // namespace laggard::cli
