#include "launch/process/shell_words.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cctype>

namespace laggard::launch {

namespace {

bool is_plain(char c) {
  return std::isalnum(static_cast<unsigned char>(c)) != 0 ||
         std::string_view("_-./:=,").find(c) != std::string_view::npos;
}

}  // namespace

Arguments join(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::string shell_line(const Arguments& words) {
  Arguments quoted;
  for (const std::string& word : words) {
    const bool plain = !word.empty() && std::ranges::all_of(word, is_plain);
    quoted.push_back(plain ? word
                           : fmt::format("'{}'", boost::replace_all_copy(word, "'", R"('\'')")));
  }
  return boost::join(quoted, " ");
}

}  // namespace laggard::launch
