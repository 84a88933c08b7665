#include "cli/window_printer.h"

#include <fmt/format.h>

#include <chrono>
#include <thread>
#include <utility>

#include "cli/output.h"
#include "model/error.h"
#include "model/text.h"
#include "query/describe.h"
#include "query/lists.h"
#include "query/parallel.h"

namespace laggard::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{250};
// Longer than the rings last, so the run has lost windows by then or is gone.
constexpr std::chrono::minutes kLongestOutage{30};

// Waits until `done` says so, through outages of the stores.
void poll_until(const TraceFlags& flags, const std::function<bool()>& done) {
  std::optional<std::chrono::steady_clock::time_point> give_up_at;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    try {
      if (done()) return;
      give_up_at.reset();
    } catch (const format::Unanswered& error) {
      if (flags.cluster().file_is_gone()) {
        throw Error("the cluster has shut down; the rest of the run is in its .lag file");
      }
      const auto now = std::chrono::steady_clock::now();
      if (give_up_at && now > *give_up_at) throw;
      if (give_up_at) continue;
      fmt::print(stderr, "laggard: {}; trying for {} minutes\n", error.what(),
                 kLongestOutage.count());
      give_up_at = now + kLongestOutage;
    }
  }
}

}  // namespace

void WindowPrinter::add_to(CLI::App& app) {
  flags_.add_to(app);
  flags_.add_selection_to(app);
  app.add_flag("--json", json_, "Print one JSON object a line");
  app.add_flag("-f,--follow", follow_, "Keep printing as a live run saves more, until it ends");
}

void WindowPrinter::print(std::string_view heading,
                          const std::function<std::string(const Batch&)>& to_text) {
  const bool follow = follow_ && flags_.live();
  std::optional<query::Trace> opened;
  if (follow) {
    bool told = false;
    std::shared_ptr<format::LogSource> source;
    poll_until(flags_, [&] {
      if (!source) source = flags_.source(flags_.name());
      if (!source->heads(0).empty()) opened = flags_.open(source);
      if (!opened && !std::exchange(told, true))
        fmt::print(stderr, "laggard: waiting for the run to start\n");
      return opened.has_value();
    });
  }
  query::Trace trace = opened ? *std::move(opened) : flags_.open(flags_.source(flags_.name()));
  if (follow) await_names(trace);

  query::Selection selection = flags_.selection(trace, follow);
  if (!json_ && query::count_steps(trace).ticks > 0) {
    write_stdout(fmt::format("Steps are {}.\n", query::cuts_text(trace)));
  }
  if (!json_) write_stdout(heading);
  if (!follow) return print_new(trace, selection, to_text);
  poll_until(flags_, [&] {
    trace.refresh();
    // Times turn into steps as those are saved, and later blocks may name more regions.
    selection = flags_.selection(trace, follow);
    print_new(trace, selection, to_text);
    return trace.ended() || printed_steps_ >= selection.steps.end();
  });
}

// Any later block may be the first to name a region or a group.
void WindowPrinter::await_names(query::Trace& trace) const {
  bool told = false;
  poll_until(flags_, [&] {
    trace.refresh();
    try {
      flags_.selection(trace, true);
    } catch (const query::UnknownName& error) {
      if (trace.ended()) throw;
      if (trace.block_count() > 0 && !std::exchange(told, true))
        fmt::print(stderr, "laggard: {}; waiting for a block that has it\n", error.what());
      return false;
    }
    return true;
  });
}

void WindowPrinter::print_new(const query::Trace& trace, const query::Selection& selection,
                              const std::function<std::string(const Batch&)>& to_text) {
  const StepRange unprinted = {printed_steps_, trace.steps() - printed_steps_};
  const auto found = trace.windows(selection.steps.within(unprinted));
  std::vector<query::Window> windows(found.begin(), found.end());
  if (!windows.empty()) windows.front().steps = windows.front().steps.within(unprinted);

  const auto batches = query::split_by_block(windows);
  query::parallel_in_order(
      batches.size(),
      [&](size_t batch) {
        return to_text({trace, selection, batches[batch]});
      },
      [&](size_t batch, const std::string& text) {
        write_stdout(text);
        printed_steps_ = batches[batch].back().steps.end();
      });
}

std::string begin_text(const query::Trace& trace, StepRange steps) {
  const auto when = trace.when(steps);
  return when ? elapsed_text(when->first) : "-";
}

std::string gap_text(const query::Gap& gap) {
  if (gap.missing.empty()) return fmt::format("gap: {}", gap.explanation());
  return fmt::format("gap: {} (ranks {}{})", gap.explanation(), to_text(gap.missing, SIZE_MAX),
                     gap.more_missing ? ",..." : "");
}

}  // namespace laggard::cli
