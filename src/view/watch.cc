#include "view/watch.h"

#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "query/verify.h"
#include "view/decoding.h"

namespace laggard::view {

Watch::Watch(query::Trace trace, std::optional<Live> live) : live_(std::move(live)) {
  const bool may_grow = live_ && !trace.ended();
  publish({std::move(trace), may_grow, may_grow ? live_->take_pulse() : Pulse{}});
  if (live_) follower_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
}

std::shared_ptr<const RunState> Watch::state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

void Watch::publish(RunState next) {
  const std::scoped_lock lock(mutex_);
  state_ = std::make_shared<RunState>(std::move(next));
}

void Watch::check() {
  if (live_) return;
  RunState next = *state();
  query::in_background(
      [&] { next.damage = query::find_damage(next.trace, query::Thoroughness::kChecksums); });
  if (!next.damage.empty()) publish(std::move(next));
}

void Watch::follow(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const auto next_poll = std::chrono::steady_clock::now() + live_->poll_every;
    if (state()->may_grow) refresh(/*with_pulse=*/looked_at_.exchange(false));
    const std::shared_ptr<const RunState> now = state();
    const auto more = [&] { return kept_blocks_ < now->trace.block_count(); };
    while (more() && keep_block(now->trace) && std::chrono::steady_clock::now() < next_poll) {
    }
    if (!now->may_grow && !more()) return;
    std::this_thread::sleep_until(next_poll);
  }
}

void Watch::refresh(bool with_pulse) {
  RunState next = *state();
  bool grew = false;
  const bool answered = Attempts().run([&] { grew = next.trace.refresh(); });
  next.may_grow = !next.trace.ended();
  if (next.may_grow && answered && with_pulse) {
    Pulse pulse;
    Attempts().run([&] { pulse = live_->take_pulse(); });
    // The last word on a run that was killed is worth keeping.
    if (!pulse.recording) pulse.whereabouts = std::move(next.pulse.whereabouts);
    next.pulse = std::move(pulse);
  }
  next.pulse.recording = next.may_grow && answered && (next.pulse.recording || grew);
  next.advice = next.may_grow && !next.pulse.recording ? live_->advise(answered) : "";
  publish(std::move(next));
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
