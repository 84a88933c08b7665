// How the commands write their answers. One thread at a time.
#pragma once

#include <cstdio>
#include <string_view>
#include <system_error>

namespace laggard::cli {

// Throws std::system_error unless all that was printed has been written, as on a full disk.
inline void flush_stdout() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
}

// Writes at once, or throws like that.
inline void write_stdout(std::string_view text) {
  if (text.empty()) return;
  std::fwrite(text.data(), 1, text.size(), stdout);
  flush_stdout();
}

}  // namespace laggard::cli
