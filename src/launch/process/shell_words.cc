#include "launch/process/shell_words.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cctype>
#include <charconv>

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

Arguments split_at(const std::string& text, char separator) {
  Arguments parts;
  boost::split(parts, text, [=](char c) { return c == separator; });
  std::erase(parts, "");
  return parts;
}

std::string without_quotes(const std::string& text) {
  std::string word;
  for (const char c : text)
    word += is_plain(c) ? std::string(1, c) : fmt::format("%{:02x}", static_cast<unsigned char>(c));
  return word;
}

std::string from_word_without_quotes(const std::string& word) {
  std::string text;
  for (size_t at = 0; at < word.size(); ++at) {
    unsigned char byte = word[at];
    const char* const digits = word.data() + at + 1;
    if (word[at] == '%' && at + 2 < word.size()) {
      at += std::from_chars(digits, digits + 2, byte, 16).ptr - digits;
    }
    text += static_cast<char>(byte);
  }
  return text;
}

std::string shell_line(const Arguments& words) {
  Arguments quoted;
  for (const std::string& word : words) {
    const bool plain = !word.empty() && std::ranges::all_of(word, is_plain);
    quoted.push_back(plain ? word
                           : fmt::format("'{}'", boost::replace_all_copy(word, "'", R"('\'')")));
  }
  return fmt::format("{}", fmt::join(quoted, " "));
}

}  // namespace laggard::launch
