#include <nlohmann/json.hpp>

#include "analysis/diff/comparison.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  std::string other;
  bool json = false;
  size_t top = 12;
};

int run(const Flags& flags) {
  const query::Trace a = flags.trace.open();
  const query::Trace b = flags.trace.open(flags.other);
  const analysis::Comparison comparison({a, flags.trace.selection(a), flags.trace.name()},
                                        {b, flags.trace.selection(b), flags.other});
  write_stdout(flags.json ? to_json(comparison).dump() + "\n"
                          : to_terminal(to_document(comparison, flags.top), nullptr));
  const bool a_damaged = analysis::complain_of_damage(a, comparison.runs[0].unreadable);
  return analysis::complain_of_damage(b, comparison.runs[1].unreadable) || a_damaged ? 1 : 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  app.add_option("OTHER", flags.other, "The trace after the change")->required();
  flags.trace.add_selection_to(app);
  // Sums are over all ranks, or over a group.
  for (const char* name : {"--ranks", "--grid"}) app.remove_option(app.get_option(name));
  app.add_flag("--json", flags.json, "Print one JSON object, with every region");
  add_number(app, "--top", 1, UINT32_MAX, flags.top, "Rows in the table of regions");
  app.footer(
      "Compares the runs' total time, and splits the difference among their regions, which are\n"
      "matched by name. The runs may differ in steps and in ranks.\n\n"
      "Examples:\n"
      "  laggard diff before.lag after.lag\n"
      "  laggard diff before.lag after.lag --steps 100-");
}

const Command kDiff(Topic::kRead, "diff", "Compare two runs' time, in all and by region", define,
                    run);

}  // namespace
}  // namespace laggard::cli
