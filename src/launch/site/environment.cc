#include "launch/site/environment.h"

#include <fmt/format.h>
#include <unistd.h>

#include <string_view>

namespace laggard::launch {

bool is_set(const char* name) { return !variable(name).empty(); }

Variables environment() {
  Variables variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const size_t equals = text.find('=');
    if (equals != std::string_view::npos) {
      variables.emplace(text.substr(0, equals), text.substr(equals + 1));
    }
  }
  return variables;
}

Arguments names_of(const Variables& variables) {
  Arguments names;
  for (const auto& [name, value] : variables) names.push_back(name);
  return names;
}

Arguments with_host_count(size_t hosts) {
  return {"env", fmt::format("{}={}", kHostCountVariable, hosts)};
}

}  // namespace laggard::launch
