// How the commands that read a trace write their answers. One thread at a time.
#pragma once

#include <cstdio>
#include <string_view>
#include <system_error>

namespace laggard::cli {

// Writes at once. Throws std::system_error if it cannot, as on a full disk.
inline void write_stdout(std::string_view text) {
  if (text.empty()) return;
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

}  // namespace laggard::cli
