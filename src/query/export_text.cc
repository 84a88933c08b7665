// CSV and JSON Lines hold the same records: one for each value, and one for each gap.
#include <fmt/compile.h>
#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

#include <algorithm>

#include "model/text.h"
#include "query/describe.h"
#include "query/export.h"
#include "query/parallel.h"
#include "query/values.h"

namespace laggard::query {
namespace {

constexpr size_t kValuesPerTask = 8192;

// A value's line is its row's text, its column's text, the value, `between`, its error and its end.
struct Dialect {
  std::string (*quote)(std::string_view name);
  std::string_view row;     // First step, steps, rank, host.
  std::string_view column;  // Region, kind.
  std::string_view between;
  std::string_view end;    // The times, if any.
  std::string_view times;  // Cut, beginning, length.
  std::string_view none;   // For a time that is unknown.
  std::string_view gap;    // First step, steps, reason, the times.
};

std::string csv_cell(std::string_view name) {
  std::string cell = csv_text(name);
  if (cell.find_first_of(",;\" ") == std::string::npos) return cell;
  return '"' + boost::replace_all_copy(cell, "\"", "\"\"") + '"';
}

constexpr Dialect kCsv = {.quote = csv_cell,
                          .row = "{},{},{},{},",
                          .column = "{},{},",
                          .between = ",",
                          .end = ",{}\n",
                          .times = ",{},{},{}",
                          .none = "",
                          .gap = "{},{},,,,,,,{}{}\n"};

constexpr Dialect kJsonLines = {.quote = json_string,
                                .row = R"({{"first_step":{},"steps":{},"rank":{},"host":{},)",
                                .column = R"("region":{},"kind":"{}","ns":)",
                                .between = R"(,"error_ns":)",
                                .end = "{}}}\n",
                                .times = R"(,"cut":"{}","begin_ns":{},"wall_ns":{})",
                                .none = "null",
                                .gap = "{{\"first_step\":{},\"steps\":{},\"gap\":\"{}\"{}}}\n"};

class LineWriter {
 public:
  LineWriter(const Trace& trace, const Selection& selection, const Dialect& dialect,
             bool with_times)
      : trace_(trace),
        dialect_(dialect),
        with_times_(with_times),
        first_rank_(selection.ranks.at(0).first) {
    for (const std::string& host : trace.hosts().names) hosts_.push_back(dialect.quote(host));
    for (const size_t column : selection.columns) {
      const Region& region = trace.regions()[column];
      columns_.push_back(fmt::format(fmt::runtime(dialect.column), dialect.quote(region.name),
                                     kind_name(region.kind)));
    }
  }

  void write(const Slab& slab, const Output& output) const {
    const size_t rows = slab.windows.size() * slab.ranks.size();
    const size_t rows_per_task = kValuesPerTask / (columns_.size() + 1) + 1;
    parallel_in_order((rows + rows_per_task - 1) / rows_per_task,
                      [&](size_t task) {
                        fmt::memory_buffer text;
                        const size_t first = task * rows_per_task;
                        for (size_t row = first; row < std::min(rows, first + rows_per_task);
                             ++row) {
                          write_row(slab, row, text);
                        }
                        return text;
                      },
                      [&](size_t, const fmt::memory_buffer& text) {
                        output({text.data(), text.size()});
                      });
  }

 private:
  std::string times_of(const Window& window) const {
    if (!with_times_) return {};
    const auto when = trace_.when(window.steps);
    const std::string none(dialect_.none);
    return fmt::format(fmt::runtime(dialect_.times),
                       window.saved() ? cut_name(trace_.block(window.block).cut()) : "",
                       when ? std::to_string(when->first) : none,
                       when ? std::to_string(when->count) : none);
  }

  void write_row(const Slab& slab, size_t row, fmt::memory_buffer& text) const {
    const Window& window = slab.windows[row / slab.ranks.size()];
    const uint32_t rank = slab.ranks[row % slab.ranks.size()];
    if (!window.saved()) {
      if (rank != first_rank_) return;
      fmt::format_to(fmt::appender(text), fmt::runtime(dialect_.gap), window.steps.first,
                     window.steps.count, window.gap->reason(), times_of(window));
      return;
    }
    const std::string start =
        fmt::format(fmt::runtime(dialect_.row), window.steps.first, window.steps.count, rank,
                    hosts_.empty() ? dialect_.quote("") : hosts_[trace_.hosts().of_rank[rank]]);
    const std::string end = fmt::format(fmt::runtime(dialect_.end), times_of(window));
    size_t at = row * columns_.size();
    for (const std::string& column : columns_) {
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{}{}{}{}{}{}"), start, column,
                     static_cast<int64_t>(slab.ns[at]), dialect_.between,
                     static_cast<int64_t>(slab.error_ns[at]), end);
      ++at;
    }
  }

  const Trace& trace_;
  const Dialect& dialect_;
  bool with_times_;
  uint32_t first_rank_;
  std::vector<std::string> hosts_;
  std::vector<std::string> columns_;
};

void export_lines(const Trace& trace, const Selection& selection, const Dialect& dialect,
                  bool with_times, const Output& output) {
  const LineWriter writer(trace, selection, dialect, with_times);
  for_each_slab(trace, selection, /*with_errors=*/true,
                [&](const Slab& slab) { writer.write(slab, output); });
}

}  // namespace

void export_csv(const Trace& trace, const Selection& selection, const Output& output,
                bool with_times) {
  output("first_step,steps,rank,host,region,kind,ns,error_ns,gap");
  output(with_times ? ",cut,begin_ns,wall_ns\n" : "\n");
  export_lines(trace, selection, kCsv, with_times, output);
}

void export_json_lines(const Trace& trace, const Selection& selection, const Output& output,
                       bool with_times) {
  export_lines(trace, selection, kJsonLines, with_times, output);
}

}  // namespace laggard::query
