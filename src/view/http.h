// What the server and its handler say to each other. Plain values, with no threading rule.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "model/error.h"
#include "model/range.h"

namespace laggard::view {

// The request is at fault, not the trace.
class BadRequest : public Error {
 public:
  using Error::Error;
};

// "path?name=value&...". Every value is numbers, a range or a plain word, so nothing is unescaped.
class Request {
 public:
  explicit Request(std::string_view target);

  const std::string& path() const { return path_; }
  // The same request, as the folder that its path begins with sees it.
  Request inside(std::string_view folder) const;
  bool has(const std::string& name) const { return values_.contains(name); }
  // Throws BadRequest unless it is there, and a whole number from `least` to `most`.
  uint64_t number(const std::string& name, uint64_t least, uint64_t most) const;
  // Likewise for one or more, with commas between them.
  std::vector<uint64_t> numbers(const std::string& name, uint64_t least, uint64_t most) const;
  // "10-19" holds ten. It is `otherwise` if absent. Throws BadRequest if it is no such range.
  StepRange range(const std::string& name, StepRange otherwise) const;
  // Its place among `words`, and the first if it is absent. Throws BadRequest if it is none of
  // them.
  size_t choice(const std::string& name, std::initializer_list<std::string_view> words) const;

 private:
  std::string path_;
  std::map<std::string, std::string> values_;
};

struct Response {
  unsigned status = 200;
  std::string_view type = "text/plain; charset=utf-8";  // A literal.
  std::string body;
  std::shared_ptr<void> room{};  // Is kept until the body is sent.
};

// Runs on several threads at once. An exception becomes an error response with its text.
using Handler = std::function<Response(const Request&)>;

}  // namespace laggard::view
