#include <fmt/compile.h>
#include <fmt/format.h>
#include <boost/container/static_vector.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/window_printer.h"
#include "model/text.h"
#include "query/describe.h"
#include "query/lists.h"

namespace laggard::cli {
namespace {

using Entries = boost::container::static_vector<RankValue, kSlowest>;

constexpr const char* kColumns = "{:<13} {:<24} {:>9}  {}\n";

void write_json(const query::List& list, std::string_view region, const Entries& entries,
                fmt::memory_buffer& text) {
  const auto out = fmt::appender(text);
  fmt::format_to(out, FMT_COMPILE(R"({{"first_step":{},"steps":{},"region":{},"ranks":[{})"),
                 list.steps.first, list.steps.count, region, entries[0].rank);
  for (size_t i = 1; i < entries.size(); ++i)
    fmt::format_to(out, FMT_COMPILE(",{}"), entries[i].rank);
  fmt::format_to(out, FMT_COMPILE(R"(],"ns":[{})"), entries[0].ns);
  for (size_t i = 1; i < entries.size(); ++i)
    fmt::format_to(out, FMT_COMPILE(",{}"), entries[i].ns);
  fmt::format_to(out, FMT_COMPILE("],\"sum_ns\":{}}}\n"), list.tally.sum_ns);
}

void write_for_people(const query::List& list, std::string_view region, const Entries& entries,
                      uint32_t ranks, fmt::memory_buffer& text) {
  std::string slowest;
  for (const RankValue& entry : entries) {
    slowest +=
        fmt::format("{}{}: {}", slowest.empty() ? "" : ", ", entry.rank, duration_text(entry.ns));
  }
  fmt::format_to(fmt::appender(text), kColumns, to_text(list.steps), region,
                 duration_text(static_cast<double>(list.tally.sum_ns / ranks)), slowest);
}

std::string lists_of(const Piece& piece, query::ListKind kind, bool json) {
  const query::Window& first = piece.windows.front();
  if (!first.saved()) {
    return json ? "" : fmt::format("{:<13} {}\n", to_text(first.steps), gap_text(*first.gap));
  }
  std::vector<std::string> names;
  for (const Region& region : piece.trace.regions()) {
    names.push_back(json ? query::json_string(region.name) : printable(region.name));
  }
  const std::string total_name = json ? "null" : "(total work)";

  fmt::memory_buffer text;
  const auto write = [&](const query::List& list) {
    Entries entries;
    for (const RankValue& entry : list.tally.slowest()) {
      if (piece.selection.has_rank(entry.rank)) entries.push_back(entry);
    }
    if (entries.empty()) return;
    const std::string& name = list.column ? names[*list.column] : total_name;
    json ? write_json(list, name, entries, text)
         : write_for_people(list, name, entries, piece.trace.ranks(), text);
  };
  const query::BlockReader reader(piece.trace, first.block);
  for (const query::Window& window : piece.windows) {
    query::for_each_list(reader, window, piece.selection, kind, write);
  }
  return fmt::to_string(text);
}

Action define(CLI::App& app) {
  const auto printer = std::make_shared<WindowPrinter>();
  printer->add_to(app);
  const CLI::Option* total = app.add_flag("--total")
                                 ->description("List the ranks with the most total work instead")
                                 ->excludes("--regions");
  app.footer(
      "The lists are exact, and are over all ranks: --ranks keeps only those ranks' entries.\n\n"
      "Examples:\n"
      "  laggard slowest run.lag --steps 1200 --regions advect\n"
      "  laggard slowest run.lag --total --json");
  return [printer, total] {
    const auto kind = total->as<bool>() ? query::ListKind::kTotalWork : query::ListKind::kRegions;
    printer->print(fmt::format(kColumns, "Steps", "Region", "Mean", "Slowest (rank: time), exact"),
                   [&](const Piece& piece) { return lists_of(piece, kind, printer->json()); });
    return 0;
  };
}

const Command kSlowestCommand(Group::kRead, "slowest",
                              "List the ten slowest processes of each window and region", define);

}  // namespace
}  // namespace laggard::cli
