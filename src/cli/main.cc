#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "model/text.h"

namespace laggard::cli {
namespace {

constexpr int kFailure = 1;
constexpr int kBadUsage = 2;

// The arguments, with `help [COMMAND]` spelled as `[COMMAND] --help`.
std::vector<std::string> arguments_of(int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  if (!words.empty() && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  return words;
}

bool is_command_or_flag(const std::string& word) {
  return word.starts_with('-') || std::ranges::count(Command::all(), word, &Command::name) > 0;
}

// Otherwise each would be as large as `ulimit -s`, which some jobs raise beyond the host's memory.
void limit_threads_stacks() {
  constexpr size_t kMostBytes = size_t{8} << 20;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  size_t bytes = 0;
  pthread_attr_getstacksize(&attributes, &bytes);
  pthread_attr_setstacksize(&attributes, std::min(bytes, kMostBytes));
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

int run(int argc, char** argv) {
  limit_threads_stacks();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("laggard"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::cfg::load_env_levels();

  CLI::App app("Laggard shows which processes of a parallel run fall behind, where and when.",
               "laggard");
  app.set_version_flag("--version", "laggard " LAGGARD_VERSION);
  app.require_subcommand(0, 1);
  app.footer(
      "Examples:\n"
      "  laggard run -- mpirun -n 64 ./app\n"
      "  laggard report trace.lag\n"
      "  laggard COMMAND --help");

  constexpr std::array kTopicTitles = {"Record a trace", "Read a trace", "Operate a cluster", ""};
  std::ranges::sort(Command::all(), {}, [](const Command* command) {
    return std::tuple(command->topic, std::string_view(command->name));
  });
  Action chosen;
  for (const Command* command : Command::all()) {
    CLI::App& flags = *app.add_subcommand(command->name, command->purpose);
    flags.group(kTopicTitles.at(static_cast<size_t>(command->topic)))->footer("");
    flags.callback([&chosen, action = command->add_to(flags)] { chosen = action; });
  }

  const std::vector<std::string> words = arguments_of(argc, argv);
  if (!words.empty() && !is_command_or_flag(words.front())) {
    fmt::print(stderr, "laggard: there is no command {}; `laggard --help` lists them\n",
               in_quotes(words.front()));
    return kBadUsage;
  }
  try {
    app.parse(std::vector(words.rbegin(), words.rend()));  // CLI11 takes them from the back.
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadUsage;
  }
  if (chosen) {
    const int status = chosen();
    flush_stdout();
    return status == 0 && TraceFlags::found_damage ? kFailure : status;
  }
  fmt::print(stderr, "{}", app.help());
  return kBadUsage;
}

}  // namespace
}  // namespace laggard::cli

int main(int argc, char** argv) {
  try {
    return laggard::cli::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "laggard: %s\n", error.what());
    return laggard::cli::kFailure;
  }
}
