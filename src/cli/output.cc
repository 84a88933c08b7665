#include "cli/output.h"

#include <cstdio>
#include <system_error>

namespace laggard::cli {
namespace {

bool warned = false;

}  // namespace

void write_stdout(std::string_view text) {
  if (text.empty()) return;
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

void warn_of_damage(std::string_view flaw) {
  fmt::print(stderr, "laggard: warning: {}\n", flaw);
  warned = true;
}

bool warned_of_damage() { return warned; }

}  // namespace laggard::cli
