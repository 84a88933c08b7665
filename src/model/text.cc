#include "model/text.h"

#include <fmt/chrono.h>

#include <array>
#include <boost/locale/utf.hpp>
#include <ctime>

namespace laggard {
namespace {

namespace utf = boost::locale::utf;

template <typename Keep>
std::string escape(std::string_view bytes, Keep keep) {
  std::string text;
  for (auto at = bytes.begin(); at != bytes.end();) {
    auto next = at;
    const utf::code_point code = utf::utf_traits<char>::decode(next, bytes.end());
    if (code != utf::illegal && code != utf::incomplete && keep(code)) {
      text.append(at, next);
      at = next;
    } else {
      text += fmt::format("\\x{:02x}", static_cast<unsigned char>(*at++));
    }
  }
  return text;
}

std::string scaled(double number, const std::array<const char*, 4>& units) {
  size_t unit = 0;
  for (; unit + 1 < units.size() && number >= 999.95; ++unit) number /= 1000;
  return fmt::format("{:.4g} {}", number, units[unit]);
}

}  // namespace

std::string valid_utf8(std::string_view bytes) {
  return escape(bytes, [](utf::code_point) { return true; });
}

std::string printable(std::string_view bytes) {
  return escape(bytes, [](utf::code_point code) {
    const bool controls = code < 0x20 || (code >= 0x7f && code < 0xa0);
    const bool reorders = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
    return !controls && !reorders;
  });
}

std::string in_quotes(std::string_view bytes) { return '"' + printable(bytes) + '"'; }

std::string local_time(int64_t unix_ms) {
  const std::time_t seconds = unix_ms / 1000;
  std::tm parts{};
  localtime_r(&seconds, &parts);
  return fmt::format("{:%F %T}", parts);
}

std::string size_text(uint64_t bytes) { return scaled(bytes, {"bytes", "kB", "MB", "GB"}); }

std::string ns_text(int64_t ns) { return scaled(ns, {"ns", "us", "ms", "s"}); }

}  // namespace laggard
