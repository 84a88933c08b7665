// How supervisors bring a run to its end. It is ending once the application is over. Then either
// the root saves its end, or it is abandoned and each host keeps its rows on disk. In both cases
// someone writes the trace, and the outcome of that sends everyone home.
#include <spdlog/spdlog.h>

#include "launch/supervisor.h"

namespace laggard::launch {

// The convener knows when the application ends. Without it, the processes and the signals tell:
// but only those of all hosts together, since one host's say something about that host alone.
void Supervisor::notice_ending() {
  const net::Time now = io_.now();
  wire::Seating news = seating();
  if (!self_.convenes() && peers_.include_two_of(seating())) {
    const auto any_are = [&](wire::Processes state) {
      return peers_.any([&](const wire::Report& report) { return report.processes() == state; });
    };
    const bool all_ended = any_are(wire::ENDED) && !any_are(wire::RUNNING);
    if (!all_ended) running_at_ = now;
    if (now - std::max(running_at_, convener_heard_at_) >= kEndsUnconvened) news.set_ending(true);

    const std::optional<net::Time>& terminated_at = circumstances_.terminated_at;
    if (terminated_at && !peers_.any(std::not_fn(&wire::Report::terminated)) &&
        (all_ended || (any_are(wire::RUNNING) && now - *terminated_at >= kGraceAfterSigterm))) {
      news.set_ending(true);
      news.set_hurried(true);
    }
  }
  if (should_abandon()) {
    spdlog::warn("abandons {}", launch_.run());
    news.set_abandoned(true);
  }
  learn(news);
}

// A root that is told to end gives up on the ranks that it cannot hear, for good. Their host may
// only be cut off, so it is better to abandon the run, which keeps it open for their rows.
bool Supervisor::root_should_end() const {
  if (!seating().ending()) return false;
  if (seating().hurried()) return true;
  const tree::wire::Status* root = lookout_->root();
  return root && root->progress().silent() == 0 && ending_at_ &&
         io_.now() - *ending_at_ >= kEndIfAllAreHeard;
}

bool Supervisor::should_abandon() const {
  if (!ending_at_) return false;
  const net::Time waited = io_.now() - *ending_at_;
  return waited >= kAbandonRegardless ||
         (waited >= (seating().hurried() ? kAbandonInAHurry : kAbandon) &&
          lookout_->standstill() >= kStandstill);
}

void Supervisor::keep_rows() {
  if (rows_ != Work::kNotBegun || !circumstances_.ring_set || seating().ended()) return;
  const bool stranded = circumstances_.processes == wire::ENDED && alone_for() >= kKeepRowsAlone;
  if (!seating().abandoned() && !stranded) return;
  rows_ = Work::kBegun;
  platform_.keep_rows(launch_, *circumstances_.ring_set, [this] {
    rows_ = Work::kDone;
    report();
  });
}

// The convener is first, because the trace belongs on its host if the hosts share no disk. But a
// job that reaches its time limit loses its batch script first.
bool Supervisor::should_write() const {
  if (!closed_at_ || trace_ != Work::kNotBegun || seating().has_outcome()) return false;
  const net::Time now = io_.now();
  net::Time turn{};
  if (!self_.convenes()) {
    const std::optional<uint32_t> store = store_seat();
    if (!store || (!seating().ended() && !peers_.include_two_of(seating()))) return false;
    const bool convener_is_gone = now - convener_heard_at_ >= kMissedReports * kProbe;
    turn = (convener_is_gone ? net::Time::zero() : kConvenerWrites) + *store * kBetweenWriters;
  }
  const net::Time waited = now - *closed_at_;
  if (seating().ended()) return waited >= turn;
  // Hosts first report to the convener when they hear that the run is abandoned.
  const bool all_kept = waited >= 2 * kProbe && !peers_.any(std::not_fn(&wire::Report::rows_kept));
  return waited >= turn + (all_kept ? net::Time::zero() : kKeepRows);
}

void Supervisor::write_trace() {
  trace_ = Work::kBegun;
  platform_.write_trace(launch_, [this](wire::Outcome outcome) {
    trace_ = Work::kDone;
    // Only the convener chooses, lest two hosts each remove the copy that the other keeps.
    const bool may_shrink = self_.convenes() && outcome.verified() && launch_.temporary_folder();
    for (uint32_t store = 0; store < kStores && may_shrink && lookout_; ++store) {
      const wire::Seat& seat = seating().stores(store);
      if (lookout_->holds_end(seat.address()))
        outcome.set_kept_store(store_name(store, seat.generation()));
    }
    wire::Seating news = seating();
    *news.mutable_outcome() = std::move(outcome);
    learn(news);
  });
}

void Supervisor::finish() {
  const bool hopeless =
      !self_.convenes() && circumstances_.processes != wire::RUNNING &&
      alone_for() >= (circumstances_.terminated_at ? kLeaveUnconvened : kLeaveAlone);
  if (finished_ || rows_ == Work::kBegun || (!seating().has_outcome() && !hopeless)) return;
  finished_ = true;
  platform_.run_roles(launch_, {});
  platform_.tidy(launch_, circumstances_.ring_set);
}

}  // namespace laggard::launch
