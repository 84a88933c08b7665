// laggard find-function: tells the process that starts it where one of its functions lies.
#include <unistd.h>

#include <cstdio>

#include "cli/command.h"
#include "paths/program.h"

namespace laggard::cli {
namespace {

struct Flags {
  std::string name;
};

int run(const Flags& flags) {
  paths::MemoryMap map(getppid());
  map.read(fmt::format("/proc/{}/maps", map.pid()));
  std::vector<paths::FunctionExtent> extents = paths::Program().extents_of(map, flags.name);
  extents.emplace_back();
  std::fwrite(extents.data(), sizeof extents[0], extents.size(), stdout);
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  app.add_option("NAME", flags.name, "The function, as a trace names it")->required();
  app.footer("A rank starts this by itself for `laggard run --step-at`.");
}

const Command kFindFunction(Topic::kUnlisted, paths::kFinderCommand, "Find a function, for `run`",
                            define, run);

}  // namespace
}  // namespace laggard::cli
