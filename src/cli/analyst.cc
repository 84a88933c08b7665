// laggard analyst: answers one question of `laggard view`, which starts it.
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "view/analyses.h"

namespace laggard::cli {
namespace {

struct Flags {};

int run(const Flags&) {
  return_freed_memory();
  view::serve_analysis();
  return 0;
}

void define(CLI::App& app, Flags&) { app.footer("`laggard view` starts this by itself."); }

const Command kAnalyst(Topic::kUnlisted, view::kAnalystCommand, "Answer one question, for `view`",
                       define, run);

}  // namespace
}  // namespace laggard::cli
