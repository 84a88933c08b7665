// CSV and JSON Lines hold the same records: one for each value, and one for each gap.
#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "model/sequences.h"
#include "model/text.h"
#include "query/counts.h"
#include "query/describe.h"
#include "query/export.h"
#include "query/parallel.h"
#include "query/values.h"
#include "query/whereabouts.h"

namespace laggard::query {
namespace {

constexpr size_t kValuesPerTask = 8192;
constexpr size_t kMostDigits = 20;  // With a sign, of 64 bits.
// Besides its column's text. Texts that grew by doubling would scatter the workers' heaps.
constexpr size_t kAmpleLineBytes = 200;

// Whether a rank is absent from a window, or any rank from any of an export's.
struct Absences {
  bool any = false;
  ProcessState how = ProcessState::kFinished;  // Of an export: any way but that, if there is one.
  uint64_t ran_steps = 0;                      // Of a widened window, if it ended inside that.
};

// A value's line is its window's text, its rank, its host's and its column's text, the value,
// `between`, its error and its end.
struct Dialect {
  std::string (*quote)(std::string_view name);
  std::string (*marks)(Absences in_line, Absences in_all);
  std::string_view window;  // First step, steps. The rank follows.
  std::string_view host;
  std::string_view column;  // Region, kind.
  std::string_view between;
  std::string_view end;    // The times, if any.
  std::string_view times;  // Cut, beginning, length.
  std::string_view none;   // For a time or a count that is unknown.
  std::string_view gap;    // First step, steps, reason, the times.
};

std::string csv_cell(std::string_view name) {
  std::string cell = csv_text(name);
  if (cell.find_first_of(",;\" ") == std::string::npos) return cell;
  return '"' + boost::replace_all_copy(cell, "\"", "\"\"") + '"';
}

std::string csv_marks(Absences in_line, Absences in_all) {
  const auto cell = [](bool has_column, bool holds) {
    return !has_column ? "" : holds ? ",1" : ",";
  };
  const std::string died = in_line.how == ProcessState::kEnded
                               ? ",unknown"
                               : cell(broke_off(in_all.how), broke_off(in_line.how));
  return died + cell(in_all.any, in_line.any) + cell(in_all.ran_steps > 0, false) +
         (in_line.ran_steps > 0 ? std::to_string(in_line.ran_steps) : "");
}

std::string json_marks(Absences in_line, Absences /*in_all*/) {
  if (in_line.ran_steps > 0) return fmt::format(R"(,"ran_steps":{})", in_line.ran_steps);
  return in_line.any ? fmt::format(R"(,"absent":"{}")", name_of(in_line.how)) : "";
}

constexpr Dialect kCsv = {.quote = csv_cell,
                          .marks = csv_marks,
                          .window = "{},{},",
                          .host = ",{},",
                          .column = "{},{},",
                          .between = ",",
                          .end = ",{}\n",
                          .times = ",{},{},{}",
                          .none = "",
                          .gap = "{},{},,,,,,,{}{}\n"};

constexpr Dialect kJsonLines = {.quote = json_string,
                                .marks = json_marks,
                                .window = R"({{"first_step":{},"steps":{},"rank":)",
                                .host = R"(,"host":{},)",
                                .column = R"("region":{},"kind":"{}","ns":)",
                                .between = R"(,"error_ns":)",
                                .end = "{}}}\n",
                                .times = R"(,"cut":"{}","begin_ns":{},"wall_ns":{})",
                                .none = "null",
                                .gap = "{{\"first_step\":{},\"steps\":{},\"gap\":\"{}\"{}}}\n"};

// Whether a selected rank is absent from some of the selected steps, so that an export of saved
// steps never changes as the run goes on. Before format 4, all steps after a death are gaps.
Absences absences_in(const Trace& trace, const Selection& selection) {
  const uint64_t end = trace.whole_windows(selection.steps).end();
  Absences absences;
  for (const Departure& left : trace.departures()) {
    if (left.step < end && !overlap(left.ranks, selection.ranks).empty() &&
        (!left.broke_off() || trace.blocks({left.step, end - left.step}).count > 0)) {
      const Window& window = trace.windows({left.step, 1})[0];
      absences.any = true;
      if (left.broke_off()) absences.how = left.how;
      absences.ran_steps |= window.saved() ? left.step - window.steps.first : 0;
    }
  }
  return absences;
}

class LineWriter {
 public:
  LineWriter(const Trace& trace, const Selection& selection, const Dialect& dialect,
             std::vector<std::string> columns, bool with_times)
      : trace_(trace),
        dialect_(dialect),
        with_times_(with_times),
        first_rank_(selection.ranks.at(0).first),
        absences_(absences_in(trace, selection)),
        ways_of_ends_(trace.ranks()),
        columns_(std::move(columns)) {
    const auto add_host = [&](std::string_view name) {
      hosts_.push_back(fmt::format(fmt::runtime(dialect.host), dialect.quote(name)));
    };
    std::ranges::for_each(trace.hosts().names, add_host);
    if (hosts_.empty()) add_host("");
    for (const std::string& column : columns_) column_bytes_ += column.size();
    for (const Departure& left : trace.departures()) {
      for (const uint32_t rank : rank_list(left.ranks)) ways_of_ends_[rank] = left.how;
    }
  }

  void write(const Portion& portion, const Output& output) const {
    const size_t rows = portion.windows.size() * portion.ranks.size();
    const size_t rows_per_task = kValuesPerTask / (columns_.size() + 1) + 1;
    parallel_in_order((rows + rows_per_task - 1) / rows_per_task,
                      [&](size_t task) {
                        return text_of(
                            portion,
                            Range<size_t>{task * rows_per_task, rows_per_task}.within({0, rows}));
                      },
                      [&](size_t, const std::string& text) { output(text); });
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

  // The cells at the end of a line.
  std::string last_cells(const Window& window, Absences absence = {}) const {
    return times_of(window) + dialect_.marks(absence, absences_);
  }

  std::string text_of(const Portion& portion, Range<size_t> rows) const {
    std::string text;
    text.reserve(rows.count * (column_bytes_ + columns_.size() * kAmpleLineBytes));
    for (size_t row = rows.first; row < rows.end();) {
      const size_t plane = row / portion.ranks.size();
      const Window& window = portion.windows[plane];
      const size_t end_row = std::min(rows.end(), (plane + 1) * portion.ranks.size());
      if (window.saved()) {
        write_rows(portion, window, {row, end_row - row}, text);
      } else if (portion.ranks[row % portion.ranks.size()] == first_rank_) {
        text += fmt::format(fmt::runtime(dialect_.gap), window.steps.first, window.steps.count,
                            window.gap->reason(), last_cells(window));
      }
      row = end_row;
    }
    return text;
  }

  void write_rows(const Portion& portion, const Window& window, Range<size_t> rows,
                  std::string& text) const {
    const std::string start =
        fmt::format(fmt::runtime(dialect_.window), window.steps.first, window.steps.count);
    const std::string running = fmt::format(fmt::runtime(dialect_.end), last_cells(window));
    std::map<ProcessState, std::string> absent;
    for (const ProcessState how : kWaysToEnd)
      absent[how] = fmt::format(fmt::runtime(dialect_.end), last_cells(window, {true, how}));
    std::string row_start, leaving;
    for (size_t row = rows.first; row < rows.end(); ++row) {
      const uint32_t rank = portion.ranks[row % portion.ranks.size()];
      const bool runs = trace_.presence().has(rank, window.steps.first);
      std::string_view end = runs ? running : absent[ways_of_ends_[rank]];
      if (runs && !trace_.presence().has(rank, window.steps.end() - 1)) {
        const uint64_t steps = trace_.presence().end_of(rank) - window.steps.first;
        end = leaving =
            fmt::format(fmt::runtime(dialect_.end), last_cells(window, {.ran_steps = steps}));
      }
      const std::vector<uint32_t>& host_of = trace_.hosts().of_rank;
      row_start.assign(start)
          .append(std::to_string(rank))
          .append(hosts_[host_of.empty() ? 0 : host_of[rank]]);
      // Formatting is several times quicker into room that is known to be there.
      const size_t line_bytes =
          row_start.size() + 2 * kMostDigits + dialect_.between.size() + end.size();
      const size_t size = text.size();
      text.resize(size + columns_.size() * line_bytes + column_bytes_);
      char* out = &text[size];
      const auto put = [&](std::string_view part) { out = std::ranges::copy(part, out).out; };
      const auto put_ns = [&](double ns) {
        if (std::isnan(ns)) return put(dialect_.none);
        out = std::to_chars(out, out + kMostDigits, static_cast<int64_t>(ns)).ptr;
      };
      for (size_t column = 0, at = row * columns_.size(); column < columns_.size();
           ++column, ++at) {
        put(row_start);
        put(columns_[column]);
        put_ns(portion.ns[at]);
        put(dialect_.between);
        put_ns(portion.error_ns[at]);
        put(end);
      }
      text.resize(out - text.data());
    }
  }

  const Trace& trace_;
  const Dialect& dialect_;
  bool with_times_;
  uint32_t first_rank_;
  Absences absences_;
  std::vector<ProcessState> ways_of_ends_;  // By rank.
  std::vector<std::string> hosts_;
  std::vector<std::string> columns_;
  size_t column_bytes_ = 0;  // Of all of them.
};

void export_lines(const Trace& trace, const Selection& selection, const Dialect& dialect,
                  bool with_times, const Output& output) {
  const auto text_of = [&](size_t column) {
    const Region& region = trace.regions()[column];
    return fmt::format(fmt::runtime(dialect.column), dialect.quote(region.name), kind_name(region));
  };
  const LineWriter writer(trace, selection, dialect, mapped(selection.columns, text_of),
                          with_times);
  for_each_portion(trace, selection, /*with_errors=*/true,
                   [&](const Portion& portion) { writer.write(portion, output); });
}

void export_lines_of_counts(const Trace& trace, const Selection& selection, const Dialect& dialect,
                            bool with_times, const Output& output) {
  const auto text_of = [&](const std::string& name) {
    return fmt::format(fmt::runtime(dialect.column), dialect.quote(name));
  };
  const LineWriter writer(trace, selection, dialect, mapped(trace.counts(), text_of), with_times);
  for_each_portion_of_counts(trace, selection,
                             [&](const Portion& portion) { writer.write(portion, output); });
}

// Then a window's values mean nothing without its length.
bool has_several_cuts(const Trace& trace, const Selection& selection) {
  std::set<int64_t> ticks_ns;
  const Range<size_t> blocks = trace.blocks(selection.steps);
  for (size_t block = blocks.first; block < blocks.end(); ++block)
    ticks_ns.insert(trace.block(block).tick_ns);
  return ticks_ns.size() > 1;
}

std::string csv_header(const Trace& trace, const Selection& selection, std::string_view value,
                       bool with_times) {
  const Absences absences = absences_in(trace, selection);
  return fmt::format("first_step,steps,rank,host,{},gap{}{}{}{}\n", value,
                     with_times ? ",cut,begin_ns,wall_ns" : "",
                     broke_off(absences.how) ? ",died" : "", absences.any ? ",finished" : "",
                     absences.ran_steps > 0 ? ",ran_steps" : "");
}

}  // namespace

void export_csv(const Trace& trace, const Selection& selection, const Output& output,
                bool with_times) {
  with_times |= has_several_cuts(trace, selection);
  output(csv_header(trace, selection, "region,kind,ns,error_ns", with_times));
  export_lines(trace, selection, kCsv, with_times, output);
}

void export_json_lines(const Trace& trace, const Selection& selection, const Output& output,
                       bool with_times) {
  export_lines(trace, selection, kJsonLines, with_times, output);
}

void export_counts_csv(const Trace& trace, const Selection& selection, const Output& output,
                       bool with_times) {
  output(csv_header(trace, selection, "count,n,error", with_times));
  Dialect dialect = kCsv;
  dialect.column = "{},";
  dialect.gap = "{},{},,,,,,{}{}\n";
  export_lines_of_counts(trace, selection, dialect, with_times, output);
}

void export_counts_json_lines(const Trace& trace, const Selection& selection, const Output& output,
                              bool with_times) {
  Dialect dialect = kJsonLines;
  dialect.column = R"("count":{},"n":)";
  dialect.between = R"(,"error":)";
  export_lines_of_counts(trace, selection, dialect, with_times, output);
}

}  // namespace laggard::query
