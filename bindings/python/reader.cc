// The C interface that the Python package loads with ctypes; laggard/_reader.py mirrors its
// structs. A trace never changes once it is open, so any call may run on several threads at once.
#include <nlohmann/json.hpp>

#include <algorithm>
#include <limits>
#include <map>

#include "forks.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/analyst.h"
#include "query/calls.h"
#include "query/campaign.h"
#include "query/counts.h"
#include "query/describe.h"
#include "query/history.h"
#include "query/lists.h"
#include "query/parallel.h"
#include "query/rank_sums.h"
#include "query/values.h"
#include "records.h"
#include "store/client.h"

namespace laggard::query {

// What every call returns: text, an array of records, or an error's message.
struct Answer {
  const char* bytes = nullptr;
  size_t size = 0;
  bool failed = false;
  std::string storage;  // Python does not look this far.
};

// A Selection, as Python gives it.
struct Given {
  uint64_t first_step;
  uint64_t steps;
  const uint32_t* ranks;  // Rising.
  size_t rank_count;
  const uint32_t* columns;
  size_t column_count;
  int64_t group;     // -1 for none.
  const char* grid;  // As the command line takes it, or empty.
};

namespace {

constexpr double kRoomToSpare = 1.05;

// A saved window or a gap. Unknown times are -1, and a gap's other fields are zero.
struct WindowRecord {
  int64_t first_step;
  int64_t steps;
  int64_t label;
  int64_t end_unix_ms;
  int64_t begin_ns;
  int64_t wall_ns;
  int32_t region_error_ppm;
  int32_t step_error_ppm;  // Zero unless it is widened and keeps its steps' work.
  int32_t block;
  bool saved;
  bool step_lists;
  bool work_steps;
  bool by_clock;
};

// One place in a ten-slowest list.
struct EntryRecord {
  int64_t first_step;
  int64_t ns;
  int32_t steps;
  int32_t rank;
  int16_t column;  // -1 for total work.
  int16_t place;   // From 1.
};

// One region over all ranks or a group, in one step or, where steps keep no lists, in one window.
struct TallyRecord {
  int64_t first_step;
  int64_t steps;
  double sum_ns;  // NaN in a gap and where the region was folded, as are the next three.
  double mean_ns;
  double max_ns;
  double slowest_rank;
  int64_t column;
  int64_t sum_rest_ns;  // What rounding took from `sum_ns`.
};

// No exception may reach Python.
template <typename Ask>
const Answer* answer(Ask ask) {
  const std::shared_lock no_forks = hold_off_forks();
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

template <typename Open>
const Answer* opened(Trace** place, Open open) {
  return answer([&] {
    *place = new Trace(open());
    return "";
  });
}

Selection selection_of(const Trace& trace, const Given& given) {
  return {.steps = {given.first_step, given.steps},
          .ranks = ranges_of({given.ranks, given.rank_count}),
          .columns = {given.columns, given.columns + given.column_count},
          .group = given.group < 0 ? std::nullopt : std::optional<size_t>(given.group),
          .grid = *given.grid == 0 ? RankGrid{} : RankGrid::parse(given.grid, trace.ranks())};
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

WindowRecord window_record(const Trace& trace, const Window& window) {
  const Range<int64_t> when = trace.when(window.steps).value_or(Range<int64_t>{-1, -1});
  WindowRecord record{};
  record.first_step = static_cast<int64_t>(window.steps.first);
  record.steps = static_cast<int64_t>(window.steps.count);
  record.begin_ns = when.first;
  record.wall_ns = when.count;
  if (!window.saved()) return record;
  const Block& block = trace.block(window.block);
  record.label = trace.times(window).front().label;
  record.end_unix_ms = trace.times(window).back().end_unix_ms;
  record.region_error_ppm = static_cast<int32_t>(block.shape.bounds.region_ppm.value_or(0));
  record.block = static_cast<int32_t>(window.block);
  if (window.steps.count > 1 && has_work_steps(trace, window))
    record.step_error_ppm = static_cast<int32_t>(block.shape.step_bounds().window_ppm);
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

// Visits the lists of one block's saved windows.
using Lister = void (*)(const Trace&, const Selection&, std::span<const Window>,
                        const std::function<void(const List&)>&);

template <ListKind kind>
void list_times(const Trace& trace, const Selection& selection, std::span<const Window> windows,
                const std::function<void(const List&)>& visit) {
  const BlockLists lists(trace, windows[0].block, selection);
  for (const Window& window : windows) lists.for_each(window, kind, visit);
}

// The selection's columns are places in the trace's counts.
void list_counts(const Trace& trace, const Selection& selection, std::span<const Window> windows,
                 const std::function<void(const List&)>& visit) {
  for_each_list_of_counts(trace, windows, selection.steps, selection.columns, visit);
}

template <Lister lister>
std::string entries(const Trace& trace, const Selection& selection) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    if (!windows[0].saved()) return;
    const auto write = [&](const List& list) {
      if (list.folded) return;
      int16_t place = 0;
      for (const RankValue& entry : list.tally.slowest()) {
        ++place;
        if (!selection.has_rank(entry.rank)) continue;
        append(records, EntryRecord{.first_step = static_cast<int64_t>(list.steps.first),
                                    .ns = entry.ns,
                                    .steps = static_cast<int32_t>(list.steps.count),
                                    .rank = static_cast<int32_t>(entry.rank),
                                    .column = column_number(list.column),
                                    .place = place});
      }
    };
    lister(trace, selection, windows, write);
  });
}

int64_t rest_of(__int128 sum) {
  return static_cast<int64_t>(sum - static_cast<__int128>(static_cast<double>(sum)));
}

TallyRecord tally_record(StepRange steps, std::optional<size_t> column, const List* list) {
  const Tally* tally = list != nullptr && !list->folded ? &list->tally : nullptr;
  constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
  return {.first_step = static_cast<int64_t>(steps.first),
          .steps = static_cast<int64_t>(steps.count),
          .sum_ns = tally ? static_cast<double>(tally->sum_ns) : kNan,
          .mean_ns = tally ? static_cast<double>(tally->sum_ns) / list->running_ranks : kNan,
          .max_ns = tally ? static_cast<double>(tally->max_ns()) : kNan,
          .slowest_rank = tally && tally->listed > 0 ? tally->entries[0].rank : kNan,
          .column = column_number(column),
          .sum_rest_ns = tally ? rest_of(tally->sum_ns) : 0};
}

// For each block, a double for each column: its running ranks' means, summed over the selected
// steps.
std::string means(const Trace& trace, const Selection& selection) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    if (!windows[0].saved()) return;
    std::vector<double> means_ns(trace.regions().size());
    const BlockLists lists(trace, windows[0].block, selection);
    for (const Window& window : windows) {
      lists.for_each(window, ListKind::kRegions, [&](const List& list) {
        if (list.finest)
          means_ns[*list.column] += tally_record(list.steps, list.column, &list).mean_ns;
      });
    }
    records = bytes_of(means_ns);
  });
}

template <Lister lister>
std::string tallies(const Trace& trace, const Selection& selection) {
  return gather(trace, selection, [&](std::span<const Window> windows, std::string& records) {
    if (!windows[0].saved()) {
      const StepRange gap = windows[0].steps;
      if (lister == &list_times<ListKind::kTotalWork>)
        return append(records, tally_record(gap, {}, nullptr));
      for (const size_t column : selection.columns)
        append(records, tally_record(gap, column, nullptr));
      return;
    }
    lister(trace, selection, windows, [&](const List& list) {
      // Only the finest, so that adding them up counts no step twice.
      if (list.finest) append(records, tally_record(list.steps, list.column, &list));
    });
  });
}

std::string info(const Trace& trace, const Selection&) { return describe_trace(trace).dump(); }

std::string hosts(const Trace& trace, const Selection&) {
  std::vector<std::string> names = trace.hosts().names;
  std::ranges::transform(names, names.begin(), valid_utf8);
  return nlohmann::ordered_json{{"names", names}, {"of_rank", trace.hosts().of_rank}}.dump();
}

std::string weights(const Trace& trace, const Selection& selection) {
  return nlohmann::json(weights_of(trace, selection)).dump();
}

std::string history(const Trace& trace, const Selection& selection) {
  auto rows = nlohmann::json::array();
  for (const auto& [steps, ns, mean_ns] : periods_of(trace, selection.ranks))
    rows.push_back({steps.first, steps.count, std::llround(ns), std::llround(mean_ns)});
  return rows.dump();
}

std::string calls(const Trace& trace, const Selection& selection) {
  const RankCalls calls = read_calls(trace, selection.ranks);
  return nlohmann::ordered_json{{"sites", mapped(calls.sites, describe_site)},
                                {"limits", limits_of(calls)}}
      .dump();
}

std::string gaps(const Trace& trace, const Selection& selection) {
  auto gaps = nlohmann::ordered_json::array();
  for (const Window& window : trace.windows(selection.steps)) {
    if (!window.saved()) gaps.push_back(describe_window(trace, window));
  }
  return gaps.dump();
}

// One window of each block, for what all of its windows share.
std::string blocks(const Trace& trace, const Selection& selection) {
  auto blocks = nlohmann::ordered_json::object();
  for (const std::span<const Window> some : split_by_block(trace.windows(selection.steps))) {
    if (some[0].saved()) blocks[std::to_string(some[0].block)] = describe_window(trace, some[0]);
  }
  return blocks.dump();
}

std::string window_count(const Trace& trace, const Selection& selection) {
  return std::to_string(trace.windows(selection.steps).size());
}

using Question = std::string (*)(const Trace&, const Selection&);

Question question_called(std::string_view name) {
  static const std::map<std::string_view, Question> questions = {
      // These answer in JSON.
      {"info", info},
      {"hosts", hosts},
      {"weights", weights},
      {"history", history},
      {"calls", calls},
      {"gaps", gaps},
      {"blocks", blocks},
      {"interference", interference},
      {"window_count", window_count},
      // These answer with arrays of records.
      {"windows", windows},
      {"means", means},
      {"entries", entries<list_times<ListKind::kRegions>>},
      {"total_entries", entries<list_times<ListKind::kTotalWork>>},
      {"count_entries", entries<list_counts>},
      {"count_tallies", tallies<list_counts>},
      {"tallies", tallies<list_times<ListKind::kRegions>>},
      {"total_tallies", tallies<list_times<ListKind::kTotalWork>>}};
  return questions.at(name);
}

}  // namespace

extern "C" {

void laggard_reader_free(const Answer* answer) { delete answer; }
void laggard_reader_close(const Trace* trace) { delete trace; }

// `name` is a file's path or, if `cluster_file` is not null, the name of a run on those stores.
const Answer* laggard_reader_open(const char* name, const char* cluster_file, Trace** place) {
  return opened(place, [&] {
    if (cluster_file == nullptr) return Trace::open_file(name);
    return Trace(store::open_live_log(net::read_cluster_file(cluster_file), name));
  });
}

// Opens a second trace with all that has been saved by now.
const Answer* laggard_reader_reopen(const Trace* trace, Trace** place) {
  return opened(place, [&] {
    Trace copy = *trace;
    copy.refresh();
    return copy;
  });
}

// Opens a second trace in which each selected step is a window, for its values alone.
const Answer* laggard_reader_by_step(const Trace* trace, const Given* given, Trace** place) {
  return opened(place, [&] { return trace->by_step({given->first_step, given->steps}); });
}

// Reads steps, ranks and a grid as the command line takes them, and answers in JSON.
const Answer* laggard_reader_select(const Trace* trace, const char* steps, const char* ranks,
                                    const char* grid) {
  return answer([&] {
    const Selection chosen = select(*trace, {steps, ranks, {}, "", grid});
    const StepRange saved = chosen.steps.within({0, trace->steps()});
    return nlohmann::json{{"steps", {saved.first, saved.end()}}, {"ranks", chosen.rank_list()}}
        .dump();
  });
}

const Answer* laggard_reader_ask(const Trace* trace, const char* question, const Given* given) {
  return answer([&] {
    return question_called(question)(*trace, given ? selection_of(*trace, *given) : Selection{});
  });
}

// The same for the questions in analyst.cc, which is built as `program`.
const Answer* laggard_reader_analyse(const Trace* trace, const char* program, const char* question,
                                     const Given* given) {
  return answer([&] {
    const Subject subject = {*trace, selection_of(*trace, *given)};
    return ask_analyst(program, {program}, question, {&subject, 1});
  });
}

// A campaign's report, or without a `program` each job's first selected step and their number.
const Answer* laggard_reader_campaign(const Trace* const* handles, const char* const* names,
                                      size_t count, const char* steps, const char* program) {
  return answer([&] {
    std::vector<Trace> traces;
    for (const Trace* trace : std::span(handles, count)) traces.push_back(*trace);
    const std::vector<Subject> jobs =
        select_in_campaign(traces, std::vector<std::string>(names, names + count), {steps, "", {}});
    if (program != nullptr) return ask_analyst(program, {program}, "campaign", jobs);
    nlohmann::json ranges;
    for (const Subject& job : jobs)
      ranges.push_back({job.selection.steps.first, job.selection.steps.count});
    return ranges.dump();
  });
}

// Fills `count` values by window, rank and column, or else their errors.
const Answer* laggard_reader_values(const Trace* trace, const Given* given, size_t count,
                                    double* ns, bool errors) {
  return answer([&] {
    read_values(*trace, selection_of(*trace, *given), {ns, count}, {ns, errors ? count : 0});
    return "";
  });
}

// The same for counts. The selection's columns are places in the trace's counts.
const Answer* laggard_reader_counts(const Trace* trace, const Given* given, size_t count,
                                    double* numbers, bool errors) {
  return answer([&] {
    if (count == 0) return "";
    const Selection selection = selection_of(*trace, *given);
    for_each_portion_of_counts(*trace, selection, [&](const Portion& portion) {
      const std::span<const double> all = errors ? portion.error_ns : portion.ns;
      for (size_t row = 0; row < all.size(); row += trace->counts().size()) {
        for (const size_t column : selection.columns) *numbers++ = all[row + column];
      }
    });
    return "";
  });
}

}  // extern "C"
}  // namespace laggard::query
