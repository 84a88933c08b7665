// The JSON trace-event format, which Perfetto opens. A trace holds durations and not events, so the
// timeline is laid out from them: each rank's regions end to end, and each window after the last.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "model/error.h"
#include "query/describe.h"
#include "query/export.h"
#include "query/values.h"

namespace laggard::query {
namespace {

// About 300 MB of JSON. Perfetto works in a browser tab's memory.
constexpr size_t kMostValues = 2'000'000;
// Perfetto keeps process and thread 0 for the kernel's idle task.
constexpr uint32_t kStepsTrack = 1;
constexpr uint32_t kFirstTrack = 2;
constexpr std::string_view kCaveat = "laid out from durations: not real start times or order";

// The format counts microseconds. Decimal digits keep the nanoseconds exact.
std::string microseconds(__int128 ns) {
  return fmt::format("{}.{:03}", ns / 1000, static_cast<int>(ns % 1000));
}

class Timeline {
 public:
  Timeline(const Trace& trace, const Selection& selection, const Output& output)
      : trace_(trace), ranks_(selection.rank_list()), output_(output) {
    for (const size_t column : selection.columns) {
      const Region& region = trace.regions()[column];
      regions_.push_back(
          fmt::format(R"("name":{},"cat":"{}")", json_string(region.name), kind_name(region)));
    }
    output_(fmt::format(
        R"({{"displayTimeUnit":"ms","otherData":{{"timeline":"{0}"}},"traceEvents":[)"
        "\n"
        R"({{"ph":"M","name":"process_name","pid":{1},"args":{{"name":"Steps, {0}"}}}})",
        kCaveat, kStepsTrack));
    name_tracks();
  }

  void add_gap(const Window& gap) {
    // Its true length is unknown. It gets room for one more of the window before it.
    add_window(gap, fmt::format("gap: {}", gap.gap->reason()));
  }

  void add_saved(const Window& window, std::span<const double> ns, std::span<const double> errors) {
    window_ns_ = 1;
    size_t at = 0;
    for (const uint32_t rank : ranks_) {
      __int128 offset_ns = 0;
      for (const std::string& region : regions_) {
        const auto value = static_cast<int64_t>(ns[at]);
        const auto error = static_cast<int64_t>(errors[at++]);
        if (value == 0) continue;
        event(R"({{"ph":"X",{},"pid":{},"tid":{},"ts":{},"dur":{},"args":{{"error_ns":{}}}}})",
              region, track_of_host(rank), track_of_rank(rank), microseconds(now_ns_ + offset_ns),
              microseconds(value), error);
        offset_ns += value;
      }
      window_ns_ = std::max(window_ns_, offset_ns);
    }
    const bool is_tick = trace_.block(window.block).cut() == Cut::kClock;
    add_window(window, fmt::format("{} {}", is_tick ? "tick" : "step", window.steps.first));
  }

  void finish() {
    flush();
    output_("\n]}\n");
  }

 private:
  uint32_t track_of_host(uint32_t rank) const {
    const Hosts& hosts = trace_.hosts();
    return kFirstTrack + trace_.ranks() + (hosts.of_rank.empty() ? 0 : hosts.of_rank[rank]);
  }
  static uint32_t track_of_rank(uint32_t rank) { return kFirstTrack + rank; }

  void name_tracks() {
    std::set<uint32_t> named;
    for (const uint32_t rank : ranks_) {
      const uint32_t host = track_of_host(rank);
      if (named.insert(host).second) {
        event(R"({{"ph":"M","name":"process_name","pid":{},"args":{{"name":{}}}}})", host,
              json_string(trace_.hosts().name_of(rank)));
      }
      event(R"({{"ph":"M","name":"thread_name","pid":{},"tid":{},"args":{{"name":"rank {}"}}}})",
            host, track_of_rank(rank), rank);
    }
  }

  void add_window(const Window& window, std::string_view name) {
    const auto when = trace_.when(window.steps);
    const std::string times =
        when ? fmt::format(R"(,"begin_ns":{},"wall_ns":{})", when->first, when->count) : "";
    event(R"({{"ph":"X","name":"{0}","pid":{1},"tid":{1},"ts":{2},"dur":{3},)"
          R"("args":{{"first_step":{4},"steps":{5}{6}}}}})",
          name, kStepsTrack, microseconds(now_ns_), microseconds(window_ns_), window.steps.first,
          window.steps.count, times);
    now_ns_ += window_ns_;
  }

  template <typename... Args>
  void event(fmt::format_string<Args...> text, Args&&... args) {
    fmt::format_to(fmt::appender(text_), ",\n");
    fmt::format_to(fmt::appender(text_), text, std::forward<Args>(args)...);
    if (text_.size() > (1U << 20)) flush();
  }

  void flush() {
    output_({text_.data(), text_.size()});
    text_.clear();
  }

  const Trace& trace_;
  const std::vector<uint32_t> ranks_;
  const Output& output_;
  std::vector<std::string> regions_;
  fmt::memory_buffer text_;
  __int128 now_ns_ = 0;
  __int128 window_ns_ = 1'000'000;
};

}  // namespace

void export_perfetto(const Trace& trace, const Selection& selection, const Output& output) {
  const std::span<const Window> windows = trace.windows(selection.steps);
  const size_t plane_size = selection.rank_count() * selection.columns.size();
  if (windows.size() * plane_size > kMostValues) {
    throw Error(
        "the selection has {} values, and Perfetto loads about {}; narrow it with --steps, --ranks "
        "or --regions",
        windows.size() * plane_size, kMostValues);
  }
  std::vector<double> ns(windows.size() * plane_size);
  std::vector<double> errors(ns.size());
  read_values(trace, selection, ns, errors);

  Timeline timeline(trace, selection, output);
  for (size_t w = 0; w < windows.size(); ++w) {
    if (windows[w].saved()) {
      timeline.add_saved(windows[w], std::span(ns).subspan(w * plane_size, plane_size),
                         std::span(errors).subspan(w * plane_size, plane_size));
    } else {
      timeline.add_gap(windows[w]);
    }
  }
  timeline.finish();
}

}  // namespace laggard::query
