#include "view/http.h"

#include <algorithm>
#include <charconv>
#include <tuple>
#include <utility>

#include "query/selection.h"

namespace laggard::view {
namespace {

// The text before the first `separator`, and the text after it.
std::pair<std::string_view, std::string_view> cut(std::string_view text, char separator) {
  const size_t at = text.find(separator);
  if (at == std::string_view::npos) return {text, {}};
  return {text.substr(0, at), text.substr(at + 1)};
}

uint64_t number_in(std::string_view text, const std::string& name, uint64_t least, uint64_t most) {
  const char* end = text.data() + text.size();
  uint64_t number = 0;
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error == std::errc{} && stop == end && number >= least && number <= most) return number;
  throw BadRequest("'{}' must be a whole number from {} to {}", name, least, most);
}

}  // namespace

Request::Request(std::string_view target) {
  auto [path, query] = cut(target, '?');
  path_ = path;
  while (!query.empty()) {
    const auto [pair, rest] = cut(query, '&');
    const auto [name, value] = cut(pair, '=');
    values_.emplace(name, value);
    query = rest;
  }
}

uint64_t Request::number(const std::string& name, uint64_t least, uint64_t most) const {
  return number_in(has(name) ? values_.at(name) : "", name, least, most);
}

std::vector<uint64_t> Request::numbers(const std::string& name, uint64_t least,
                                       uint64_t most) const {
  std::vector<uint64_t> numbers;
  std::string_view first;
  std::string_view rest = has(name) ? values_.at(name) : std::string_view();
  do {
    std::tie(first, rest) = cut(rest, ',');
    numbers.push_back(number_in(first, name, least, most));
  } while (!rest.empty());
  return numbers;
}

Request Request::inside(std::string_view folder) const {
  Request inner = *this;
  inner.path_.erase(0, folder.size());
  return inner;
}

StepRange Request::range(const std::string& name, StepRange otherwise) const {
  try {
    return has(name) ? query::parse_steps(values_.at(name)) : otherwise;
  } catch (const Error&) {
    throw BadRequest("'{}' must be a range such as 10-19", name);
  }
}

size_t Request::choice(const std::string& name,
                       std::initializer_list<std::string_view> words) const {
  if (!has(name)) return 0;
  const auto* found = std::ranges::find(words, values_.at(name));
  if (found == words.end()) {
    throw BadRequest("'{}' must be one of: {}", name, fmt::join(words, ", "));
  }
  return found - words.begin();
}

}  // namespace laggard::view
