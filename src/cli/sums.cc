#include "analysis/sums/run_sums.h"
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/trace_flags.h"
#include "model/text.h"
#include "query/history.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
};

int run(const Flags& flags) {
  return_freed_memory();
  const std::string name = flags.trace.name();
  if (flags.trace.live(name)) throw Error("sums are kept beside a file, so name a .lag file");
  const query::Trace trace = flags.trace.open();
  const bool is_long = analysis::rests_on_sums(trace, query::Selection::all(trace), {});
  if (!is_long && !query::is_worth_a_history(trace)) {
    write_stdout(fmt::format("{} is read quickly without sums.\n", printable(name)));
    return 0;
  }
  const std::string problem = with_progress("Making the sums", [&] {
    std::string found = is_long ? analysis::sums_of(trace).problem : "";
    if (found.empty()) query::history_of(trace, &found);
    return found;
  });
  if (!problem.empty()) throw Error("cannot keep the sums of {}: {}", printable(name), problem);
  write_stdout(fmt::format("{}.sums is up to date.\n", printable(name)));
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  app.footer(
      "They go into TRACE.sums, and take at most 1% as much room as the trace. Otherwise the "
      "first\n"
      "reader that needs them makes them. You may delete that file at any time.\n\n"
      "Example:\n"
      "  laggard sums run.lag");
}

const Command kSums(Topic::kRead, "sums", "Make the sums from which a long trace is read quickly",
                    define, run);

}  // namespace
}  // namespace laggard::cli
