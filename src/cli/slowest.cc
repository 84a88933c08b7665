#include <fmt/compile.h>
#include <fmt/format.h>
#include <boost/container/static_vector.hpp>

#include <utility>

#include "cli/command.h"
#include "cli/largest_counts.h"
#include "cli/window_printer.h"
#include "model/text.h"
#include "query/describe.h"
#include "query/lists.h"

namespace laggard::cli {
namespace {

using Entries = boost::container::static_vector<RankValue, kSlowest>;

constexpr const char* kColumns = "{:<13} {:>12}  {:<24} {:>9}  {}\n";

void write_json(const query::List& list, std::string_view region, const Entries& entries,
                std::string_view when, fmt::memory_buffer& text) {
  const auto out = fmt::appender(text);
  fmt::format_to(out, FMT_COMPILE(R"({{"first_step":{},"steps":{},"region":{},"ranks":[{})"),
                 list.steps.first, list.steps.count, region, entries[0].rank);
  for (size_t i = 1; i < entries.size(); ++i)
    fmt::format_to(out, FMT_COMPILE(",{}"), entries[i].rank);
  fmt::format_to(out, FMT_COMPILE(R"(],"ns":[{})"), entries[0].ns);
  for (size_t i = 1; i < entries.size(); ++i)
    fmt::format_to(out, FMT_COMPILE(",{}"), entries[i].ns);
  fmt::format_to(out, FMT_COMPILE(R"(],"sum_ns":{},{})"), list.tally.sum_ns, when);
  if (list.error_ns != 0) fmt::format_to(out, FMT_COMPILE(R"(,"error_ns":{})"), list.error_ns);
  fmt::format_to(out, "}}\n");
}

void write_for_people(const query::List& list, std::string_view region, const Entries& entries,
                      std::string_view when, fmt::memory_buffer& text) {
  std::string slowest;
  for (const RankValue& entry : entries) {
    slowest +=
        fmt::format("{}{}: {}", slowest.empty() ? "" : ", ", entry.rank, duration_text(entry.ns));
  }
  if (list.error_ns != 0) slowest += fmt::format(" (each within {})", duration_text(list.error_ns));
  fmt::format_to(fmt::appender(text), kColumns, to_text(list.steps), when, region,
                 duration_text(static_cast<double>(list.tally.sum_ns) / list.running_ranks),
                 slowest);
}

std::string when_as_json(const query::Trace& trace, StepRange steps, query::Cut cut) {
  const auto when = trace.when(steps);
  return fmt::format(R"("cut":"{}","begin_ns":{})", query::cut_name(cut),
                     when ? std::to_string(when->first) : "null");
}

std::string lists_of(const Batch& batch, query::ListKind kind, bool json) {
  const query::Window& first = batch.windows.front();
  if (!first.saved()) {
    return json ? ""
                : fmt::format("{:<13} {:>12}  {}\n", to_text(first.steps),
                              begin_text(batch.trace, first.steps), gap_text(*first.gap));
  }
  std::vector<std::string> names;
  for (const Region& region : batch.trace.regions()) {
    names.push_back(json ? query::json_string(region.name) : printable(region.name));
  }
  const std::string total_name = json ? "null" : "(total work)";

  const query::Cut cut = batch.trace.block(first.block).cut();

  fmt::memory_buffer text;
  StepRange timed;
  std::string when;
  const auto write = [&](const query::List& list) {
    Entries entries;
    for (const RankValue& entry : list.tally.slowest()) {
      if (batch.selection.has_rank(entry.rank)) entries.push_back(entry);
    }
    if (entries.empty()) return;
    const std::string& name = list.column ? names[*list.column] : total_name;
    if (std::exchange(timed, list.steps) != list.steps) {
      when = json ? when_as_json(batch.trace, timed, cut) : begin_text(batch.trace, timed);
    }
    json ? write_json(list, name, entries, when, text)
         : write_for_people(list, name, entries, when, text);
  };
  const query::BlockLists lists(batch.trace, first.block, batch.selection);
  for (const query::Window& window : batch.windows) lists.for_each(window, kind, write);
  return fmt::to_string(text);
}

struct Flags {
  WindowPrinter printer;
  bool total = false;
  bool counts = false;
};

int run(Flags& flags) {
  if (flags.counts) {
    flags.printer.print(heading_of_counts(), [&](const Batch& batch) {
      return lists_of_counts(batch, flags.printer.json());
    });
    return 0;
  }
  const auto kind = flags.total ? query::ListKind::kTotalWork : query::ListKind::kRegions;
  flags.printer.print(
      fmt::format(kColumns, "Steps", "Elapsed", "Region", "Mean", "Slowest (rank: time)"),
      [&](const Batch& batch) { return lists_of(batch, kind, flags.printer.json()); });
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.printer.add_to(app);
  app.add_flag("--total", flags.total, "List the ranks with the most total work instead")
      ->excludes("--regions");
  app.add_flag("--counts", flags.counts, "List the ranks with the most of each count instead")
      ->excludes("--regions")
      ->excludes("--total")
      ->excludes("--group");
  app.footer(
      "The lists are exact, and are over all ranks: --ranks keeps only those ranks' entries.\n"
      "With --group they are over that group. Those, and lists of functions whose time was\n"
      "sampled, say how far off they can be.\n\n"
      "Examples:\n"
      "  laggard slowest run.lag --steps 1200 --regions advect\n"
      "  laggard slowest run.lag --total --json");
}

const Command kSlowestCommand(Topic::kRead, "slowest",
                              "List the ten slowest processes of each window and region", define,
                              run);

}  // namespace
}  // namespace laggard::cli
