// laggard calls: the calls, bytes and partners of each MPI call site.
#include "query/calls.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "analysis/wording/document.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "model/text.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  bool json = false;
};

int run(const Flags& flags) {
  const query::Trace trace = flags.trace.open();
  const query::Selection selection = flags.trace.selection(trace);
  const query::RankCalls calls = query::read_calls(trace, selection.ranks);
  analysis::Table table = {{"Site", "Calls", "Bytes", "A call", "Waited for"}, "<>>><"};
  for (const query::SiteCalls& site : calls.sites) {
    if (flags.json) {
      write_stdout(query::describe_site(site).dump() + '\n');
      continue;
    }
    const query::SiteText text = query::text_of(site, trace.ranks());
    table.rows.push_back(
        {printable(site.name), text.calls, text.bytes, text.bytes_each, text.waited_for});
  }
  if (!table.rows.empty()) write_stdout(to_terminal(table));
  for (const std::string& limit : query::limits_of(calls))
    flags.json ? fmt::print(stderr, "laggard: {}\n", limit) : write_stdout(limit + '\n');
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  flags.trace.add_ranks_to(app);
  app.add_flag("--json", flags.json, "Print one JSON object for each site");
  app.footer(
      "The figures are sums over the selected ranks and the whole run. Bytes are those that the\n"
      "calls sent, so a receive has none. A site waits for the ranks that it receives from, or\n"
      "for those of its communicator.\n\n"
      "Examples:\n"
      "  laggard calls run.lag\n"
      "  laggard calls run.lag --ranks 17 --json");
}

const Command kCalls(Topic::kRead, "calls",
                     "List the calls, bytes and partners of each MPI call site", define, run);

}  // namespace
}  // namespace laggard::cli
