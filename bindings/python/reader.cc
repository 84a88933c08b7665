#include "reader.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <limits>

#include "analysis/report/report.h"
#include "model/error.h"
#include "model/text.h"
#include "query/describe.h"
#include "query/lists.h"
#include "query/parallel.h"
#include "query/rank_sums.h"
#include "query/values.h"
#include "store/client.h"

struct laggard_reader_trace : laggard::query::Trace {};

namespace laggard::query {
namespace {

constexpr double kRoomToSpare = 1.05;

struct Answer : laggard_reader_answer {
  std::string storage;
};

// No exception may reach Python.
template <typename Ask>
laggard_reader_result answer(Ask ask) {
  auto answer = std::make_unique<Answer>();
  try {
    answer->storage = ask();
  } catch (const std::exception& error) {
    answer->storage = error.what();
    answer->failed = true;
  }
  answer->bytes = answer->storage.data();
  answer->size = answer->storage.size();
  return answer.release();
}

Selection selection_of(const laggard_reader_selection& given) {
  return {.steps = {given.first_step, given.steps},
          .ranks = ranges_of({given.ranks, given.rank_count}),
          .columns = {given.columns, given.columns + given.column_count},
          .group = given.group < 0 ? std::nullopt : std::optional<size_t>(given.group)};
}

template <typename Record>
void append(std::string& records, const Record& record) {
  records.append(reinterpret_cast<const char*>(&record), sizeof record);
}

int16_t column_number(std::optional<size_t> column) {
  return column ? static_cast<int16_t>(*column) : int16_t{-1};
}

// Joins the records that `write` makes of each single gap and each block's saved windows.
template <typename Write>
std::string gather(const Trace& trace, const Selection& selection, Write write) {
  const std::span<const Window> windows = trace.windows(selection.steps);
  const auto pieces = split_by_block(windows);
  std::string records;
  parallel_in_order(
      pieces.size(),
      [&](size_t piece) {
        std::string part;
        write(pieces[piece], part);
        return part;
      },
      [&](size_t piece, const std::string& part) {
        // Room for the rest too, since growing by doubling would hold hundreds of megabytes twice.
        if (records.size() + part.size() > records.capacity()) {
          const auto done = static_cast<double>(&pieces[piece].back() + 1 - windows.data());
          records.reserve(kRoomToSpare * (records.size() + part.size()) * windows.size() / done);
        }
        records += part;
      });
  return records;
}

laggard_reader_window window_record(const Trace& trace, const Window& window) {
  const Range<int64_t> when = trace.when(window.steps).value_or(Range<int64_t>{-1, -1});
  laggard_reader_window record{};
  record.first_step = static_cast<int64_t>(window.steps.first);
  record.steps = static_cast<int64_t>(window.steps.count);
  record.begin_ns = when.first;
  record.wall_ns = when.count;
  if (!window.saved()) return record;
  const Block& block = trace.block(window.block);
  record.label = trace.times(window).front().label;
  record.end_unix_ms = trace.times(window).back().end_unix_ms;
  record.region_error_ppm = static_cast<int32_t>(block.shape.bounds.region_ppm.value_or(0));
  record.saved = true;
  record.work_steps = has_work_steps(trace, window);
  record.step_lists = has_step_lists(trace, window);
  record.by_clock = block.cut() == Cut::kClock;
  return record;
}

std::string windows(const Trace& trace, const Selection& selection) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    for (const Window& window : windows) append(records, window_record(trace, window));
  });
}

std::string interference(const Trace& trace, const Selection& selection) {
  auto intervals = nlohmann::ordered_json::array();
  const Range<size_t> blocks = trace.blocks(selection.steps);
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    for (const Interference& interval : trace.block(block).interference) {
      const Selection hit = {.ranks = overlap(interval.ranks, selection.ranks), .columns = {}};
      if (hit.ranks.empty() || !interval.steps.overlaps(selection.steps)) continue;
      intervals.push_back({{"first_step", interval.steps.first},
                           {"steps", interval.steps.count},
                           {"ranks", hit.rank_list()},
                           {"off_core_ns", interval.off_core_ns},
                           {"stopped_ns", interval.stopped_ns}});
    }
  }
  return intervals.dump();
}

std::string entries(const Trace& trace, const Selection& selection, ListKind kind) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    if (!windows[0].saved()) return;
    const auto write = [&](const List& list) {
      int16_t place = 0;
      for (const RankValue& entry : list.tally.slowest()) {
        ++place;
        if (!selection.has_rank(entry.rank)) continue;
        append(records, laggard_reader_entry{.first_step = static_cast<int64_t>(list.steps.first),
                                             .ns = entry.ns,
                                             .steps = static_cast<int32_t>(list.steps.count),
                                             .rank = static_cast<int32_t>(entry.rank),
                                             .column = column_number(list.column),
                                             .place = place});
      }
    };
    const BlockLists lists(trace, windows[0].block, selection);
    for (const Window& window : windows) lists.for_each(window, kind, write);
  });
}

laggard_reader_tally tally_record(StepRange steps, std::optional<size_t> column,
                                  const Tally* tally) {
  constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
  return {.first_step = static_cast<int64_t>(steps.first),
          .steps = static_cast<int64_t>(steps.count),
          .sum_ns = tally ? static_cast<double>(tally->sum_ns) : kNan,
          .max_ns = tally ? static_cast<double>(tally->max_ns()) : kNan,
          .slowest_rank = tally ? tally->entries[0].rank : kNan,
          .column = column_number(column)};
}

std::string sums(const Trace& trace, const Selection& selection) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    if (!windows[0].saved()) return;
    std::vector<double> sums_ns(trace.regions().size());
    const BlockLists lists(trace, windows[0].block, selection);
    for (const Window& window : windows) {
      lists.for_each(window, ListKind::kRegions, [&](const List& list) {
        if (list.finest) sums_ns[*list.column] += static_cast<double>(list.tally.sum_ns);
      });
    }
    records = bytes_of(sums_ns);
  });
}

std::string tallies(const Trace& trace, const Selection& selection, ListKind kind) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    if (!windows[0].saved()) {
      const StepRange gap = windows[0].steps;
      if (kind == ListKind::kTotalWork) return append(records, tally_record(gap, {}, nullptr));
      for (const size_t column : selection.columns)
        append(records, tally_record(gap, column, nullptr));
      return;
    }
    const BlockLists lists(trace, windows[0].block, selection);
    for (const Window& window : windows) {
      lists.for_each(window, kind, [&](const List& list) {
        // Only the finest, so that adding them up counts no step twice.
        if (list.finest) append(records, tally_record(list.steps, list.column, &list.tally));
      });
    }
  });
}

ListKind list_kind(bool total_work) {
  return total_work ? ListKind::kTotalWork : ListKind::kRegions;
}

std::string stragglers(const Trace& trace, const Selection& selection) {
  const analysis::Stragglers found = analysis::find_stragglers(trace, selection);
  // A list with a silent hole in it would pass for a clean bill of health.
  if (!found.unreadable.empty()) throw Error("{}", found.unreadable[0].complaint);
  std::string records;
  int64_t number = 0;
  for (const analysis::Episode& episode : found.episodes) {
    const StepTime& time = trace.time_of(episode.steps.first);
    for (const uint32_t rank : episode.ranks) {
      append(records,
             laggard_reader_straggler{.episode = number,
                                      .rank = rank,
                                      .first_step = static_cast<int64_t>(episode.steps.first),
                                      .steps = static_cast<int64_t>(episode.steps.count),
                                      .column = column_number(episode.column),
                                      .excess_ns = episode.excess_ns(),
                                      .worst_rank = episode.rank,
                                      .ns = episode.ns,
                                      .usual_ns = episode.usual_ns,
                                      .elsewhere_ns = episode.elsewhere_ns,
                                      .all_ranks_excess_ns = episode.all_ranks_excess_ns,
                                      .label = time.label,
                                      .end_unix_ms = time.end_unix_ms,
                                      .exact = episode.exact ? 1 : 0});
    }
    ++number;
  }
  return records;
}

std::string report(const Trace& trace, const Selection& selection) {
  const analysis::Report report(trace, selection);
  if (!report.series.unreadable.empty()) throw Error("{}", report.series.unreadable[0].complaint);
  return to_json(report).dump();
}

Trace open(const char* name, const char* cluster_file) {
  if (cluster_file == nullptr) return Trace::open_file(name);
  return Trace(store::open_live_log(net::read_cluster_file(cluster_file), name));
}

}  // namespace
}  // namespace laggard::query

using namespace laggard::query;

void laggard_reader_free(laggard_reader_result answer) {
  delete static_cast<const Answer*>(answer);
}

laggard_reader_result laggard_reader_open(const char* name, const char* cluster_file,
                                          laggard_reader_trace** opened) {
  return answer([&] {
    *opened = new laggard_reader_trace{open(name, cluster_file)};
    return "";
  });
}

laggard_reader_result laggard_reader_reopen(const laggard_reader_trace* trace,
                                            laggard_reader_trace** opened) {
  return answer([&] {
    auto copy = std::make_unique<laggard_reader_trace>(*trace);
    copy->refresh();
    *opened = copy.release();
    return "";
  });
}

laggard_reader_result laggard_reader_by_step(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection,
                                             laggard_reader_trace** opened) {
  return answer([&] {
    *opened = new laggard_reader_trace{trace->by_step({selection->first_step, selection->steps})};
    return "";
  });
}

void laggard_reader_close(laggard_reader_trace* trace) { delete trace; }

laggard_reader_result laggard_reader_info(const laggard_reader_trace* trace) {
  return answer([&] { return describe_trace(*trace).dump(); });
}

laggard_reader_result laggard_reader_hosts(const laggard_reader_trace* trace) {
  return answer([&] {
    std::vector<std::string> names = trace->hosts().names;
    std::ranges::transform(names, names.begin(), laggard::valid_utf8);
    return nlohmann::ordered_json{{"names", names}, {"of_rank", trace->hosts().of_rank}}.dump();
  });
}

laggard_reader_result laggard_reader_select(const laggard_reader_trace* trace, const char* steps,
                                            const char* ranks, const char* grid) {
  return answer([&] {
    const Selection chosen = select(*trace, {steps, ranks, {}, "", grid});
    const laggard::StepRange saved = chosen.steps.within({0, trace->steps()});
    return nlohmann::json{{"steps", {saved.first, saved.end()}}, {"ranks", chosen.rank_list()}}
        .dump();
  });
}

laggard_reader_result laggard_reader_weights(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection) {
  return answer(
      [&] { return nlohmann::json(weights_of(*trace, selection_of(*selection))).dump(); });
}

laggard_reader_result laggard_reader_windows(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection) {
  return answer([&] { return windows(*trace, selection_of(*selection)); });
}

laggard_reader_result laggard_reader_gaps(const laggard_reader_trace* trace,
                                          const laggard_reader_selection* selection) {
  return answer([&] {
    auto gaps = nlohmann::ordered_json::array();
    for (const Window& window : trace->windows(selection_of(*selection).steps)) {
      if (!window.saved()) gaps.push_back(describe_window(*trace, window));
    }
    return gaps.dump();
  });
}

laggard_reader_result laggard_reader_interference(const laggard_reader_trace* trace,
                                                  const laggard_reader_selection* selection) {
  return answer([&] { return interference(*trace, selection_of(*selection)); });
}

laggard_reader_result laggard_reader_window_count(const laggard_reader_trace* trace,
                                                  const laggard_reader_selection* selection) {
  return answer(
      [&] { return std::to_string(trace->windows(selection_of(*selection).steps).size()); });
}

laggard_reader_result laggard_reader_stragglers(const laggard_reader_trace* trace,
                                                const laggard_reader_selection* selection) {
  return answer([&] { return stragglers(*trace, selection_of(*selection)); });
}

laggard_reader_result laggard_reader_report(const laggard_reader_trace* trace,
                                            const laggard_reader_selection* selection) {
  return answer([&] {
    Selection chosen = selection_of(*selection);
    if (*selection->grid != 0) chosen.grid = RankGrid::parse(selection->grid, trace->ranks());
    return report(*trace, chosen);
  });
}

laggard_reader_result laggard_reader_entries(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection,
                                             bool total_work) {
  return answer([&] { return entries(*trace, selection_of(*selection), list_kind(total_work)); });
}

laggard_reader_result laggard_reader_tallies(const laggard_reader_trace* trace,
                                             const laggard_reader_selection* selection,
                                             bool total_work) {
  return answer([&] { return tallies(*trace, selection_of(*selection), list_kind(total_work)); });
}

laggard_reader_result laggard_reader_sums(const laggard_reader_trace* trace,
                                          const laggard_reader_selection* selection) {
  return answer([&] { return sums(*trace, selection_of(*selection)); });
}

laggard_reader_result laggard_reader_values(const laggard_reader_trace* trace,
                                            const laggard_reader_selection* selection, size_t count,
                                            double* ns, bool errors) {
  return answer([&] {
    read_values(*trace, selection_of(*selection), {ns, count}, {ns, errors ? count : 0});
    return "";
  });
}
