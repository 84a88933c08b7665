// How a command joins the program. Each lives in a file of its own, which defines one Command.
#pragma once

#include <CLI/CLI.hpp>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace laggard::cli {

// The sections of `laggard --help`, in order.
enum class Topic { kRecord, kRead, kOperate };

// Does the command's work after parsing, and returns the exit status. It may throw Error.
using Action = std::function<int()>;

struct Command {
  // `define` adds the command's flags and examples.
  Command(Topic topic, const char* name, const char* purpose, Action (*define)(CLI::App&)) noexcept;
  static std::vector<const Command*>& all();

  Topic topic;
  const char* name;
  const char* purpose;
  Action (*define)(CLI::App&);
};

// For ->transform() on every integer flag: decimal digits only, from `least` to `most`. CLI11 by
// itself reads "-1" as the largest number and "010" as 8.
CLI::Validator whole_number(uint64_t least, uint64_t most);

}  // namespace laggard::cli
