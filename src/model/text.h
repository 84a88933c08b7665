// Text for people. Names come from users and may hold any bytes, which must stay plain text. Pure
// functions.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/range.h"

namespace laggard {

// For JSON and web pages: each byte that is not part of valid UTF-8 becomes the four characters
// \xNN.
std::string valid_utf8(std::string_view bytes);

// For terminals: the same, and likewise for control characters and those that reorder text.
std::string printable(std::string_view bytes);
// The same, between double quotes.
std::string in_quotes(std::string_view bytes);

// In local time: "2027-01-05 13:04:59".
std::string local_time(int64_t unix_ms);
// "12.3 MB", in powers of 1,000.
std::string size_text(uint64_t bytes);
// "12.35 ms"
std::string ns_text(int64_t ns);

// "7" or "100-199", with both ends included, as the command line reads it.
template <typename Number>
std::string to_text(Range<Number> range) {
  return range.count == 1 ? fmt::format("{}", range.first)
                          : fmt::format("{}-{}", range.first, range.end() - 1);
}

}  // namespace laggard
