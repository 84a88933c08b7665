#include "view/watch.h"

#include <chrono>

#include "model/error.h"
#include "query/block_reader.h"
#include "view/decoding.h"

namespace laggard::view {
namespace {

constexpr std::chrono::milliseconds kPollEvery{500};

constexpr std::string_view kUnsaved =
    "Nothing is saving this run. If its job was killed, `laggard close RUN --cluster FILE --out "
    "RUN.lag` ends it and writes its trace.";
constexpr std::string_view kUnreachable =
    "The run's stores do not answer, so this is what was read from them. If its job was killed, "
    "`laggard close --data WORK/store0 --data WORK/store1 --data WORK/store2 --out RUN.lag` makes "
    "its trace. WORK is the folder of its cluster file.";

}  // namespace

Watch::Watch(query::Trace trace, TakePulse take_pulse) : take_pulse_(std::move(take_pulse)) {
  const bool may_grow = take_pulse_ && !trace.ended();
  state_ = std::make_shared<RunState>(
      RunState{std::move(trace), may_grow, may_grow ? take_pulse_() : Pulse{}});
  if (take_pulse_) follower_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
}

std::shared_ptr<const RunState> Watch::state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

void Watch::follow(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const auto next_poll = std::chrono::steady_clock::now() + kPollEvery;
    if (state()->may_grow) refresh();
    const std::shared_ptr<const RunState> now = state();
    const auto more = [&] { return kept_blocks_ < now->trace.block_count(); };
    while (more() && keep_block(now->trace) && std::chrono::steady_clock::now() < next_poll) {
    }
    if (!now->may_grow && !more()) return;
    std::this_thread::sleep_until(next_poll);
  }
}

void Watch::refresh() {
  RunState next{state()->trace};
  Attempts attempts;
  bool grew = false;
  const bool answered = attempts.run([&] { grew = next.trace.refresh(); });
  next.may_grow = !next.trace.ended();
  if (next.may_grow && answered) attempts.run([&] { next.pulse = take_pulse_(); });
  next.pulse.recording = next.may_grow && (next.pulse.recording || grew);
  if (next.may_grow && !next.pulse.recording) next.advice = answered ? kUnsaved : kUnreachable;
  const std::scoped_lock lock(mutex_);
  state_ = std::make_shared<RunState>(std::move(next));
}

bool Watch::keep_block(const query::Trace& trace) {
  const query::Block& block = trace.block(kept_blocks_);
  const bool kept = Attempts().run([&] {
    for (size_t section = 0; section < block.sections.size(); ++section) {
      query::read_section(trace, block, section);
    }
  });
  kept_blocks_ += kept ? 1 : 0;
  return kept;
}

}  // namespace laggard::view
