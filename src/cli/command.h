// How a command joins the program. Each lives in a file of its own, which defines one Command.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cli/flags.h"

namespace laggard::cli {

// The sections of `laggard --help`, in order.
enum class Topic { kRecord, kRead, kOperate, kUnlisted };

// Does the command's work after parsing, and returns the exit status. It may throw Error.
using Action = std::function<int()>;

struct Command {
  // `define` adds the command's flags and examples, and `run` is its Action on those flags.
  template <typename Flags, typename Run>
  Command(Topic topic, const char* name, const char* purpose, void (*define)(CLI::App&, Flags&),
          Run run) noexcept
      : topic(topic), name(name), purpose(purpose), add_to([=](CLI::App& app) -> Action {
          const auto flags = std::make_shared<Flags>();
          define(app, *flags);
          return [=] { return run(*flags); };
        }) {
    all().push_back(this);
  }

  static std::vector<const Command*>& all() {
    static std::vector<const Command*> commands;
    return commands;
  }

  Topic topic;
  const char* name;
  const char* purpose;
  std::function<Action(CLI::App&)> add_to;
};

}  // namespace laggard::cli
