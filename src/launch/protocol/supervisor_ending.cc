// How supervisors bring a run to its end. It is ending once the application is over. Then either
// the root saves its end, or it is abandoned and each host keeps its rows on disk. In both cases
// someone writes the trace, and the outcome of that sends everyone home.
#include <spdlog/spdlog.h>

#include "launch/protocol/supervisor.h"
#include "tree/timing.h"

namespace laggard::launch {
namespace {

// The one whose folder stays if the others' go. Empty until some store has said that it has the
// end.
std::string store_to_keep(const wire::Assignment& assignment, const Prober* prober) {
  std::string name;
  for (uint32_t store = 0; store < kStores && prober; ++store) {
    const wire::Place& place = assignment.stores(store);
    if (prober->role_at(place.address()).holds_end) name = store_name(store, place.generation());
  }
  return name;
}

}  // namespace

// The coordinator knows when the application ends. Without it, the processes and the signals tell:
// but only those of all hosts together, since one host's say something about that host alone.
void Supervisor::notice_ending() {
  const net::Time now = io_.now();
  if (should_abandon()) {
    spdlog::warn("abandons {}", launch_.run());
    return announce([](wire::Assignment& news) { news.set_abandoned(true); });
  }
  const bool has_heard_all = now - watching_since_ >= in_touch_for(beat());
  if (self_.coordinates() || !has_heard_all) return;
  const bool hears_enough = reports_.include_two_of(assignment());
  const tree::wire::Status* root = prober_->root();
  const bool misses_running_ranks = root &&
                                    root->progress().running() > root->progress().active() &&
                                    prober_->missed_ranks_for() < kMissedRanksMayRun;
  // After a cut, the hosts whose ranks still run may be the last to be heard again.
  if (!hears_enough || misses_running_ranks)
    running_at_ = std::max(running_at_, now + tree::kReconnection - kEndsWithoutCoordinator);
  if (!hears_enough) return;
  const bool any_runs = reports_.any(wire::RUNNING);
  const bool all_ended = reports_.any(wire::ENDED) && !any_runs;
  if (!all_ended) running_at_ = now;
  const std::optional<net::Time>& terminated_at = circumstances_.terminated_at;
  const bool is_hurried = terminated_at && !reports_.any(wire::UNWARNED) &&
                          (all_ended || (any_runs && now - *terminated_at >= kGraceAfterSigterm));
  // A stand-in cannot tell when the application ends.
  const net::Time alive_at =
      launch_.is_of_stand_in() ? running_at_ : std::max(running_at_, coordinator_heard_at_);
  if (is_hurried || now - alive_at >= kEndsWithoutCoordinator) end(is_hurried);
}

// All hosts that are in touch have had SIGTERM, and none has ranks or the coordinator. Either those
// hosts are lost and the job is being killed, or they are cut off and these are given back. A copy
// of what is saved suits both.
void Supervisor::notice_desertion() {
  const net::Time now = io_.now();
  const std::optional<uint32_t> store = store_place();
  const bool is_deserted = store && now - coordinator_heard_at_ >= in_touch_for(beat()) &&
                           !reports_.any(wire::UNWARNED) && !reports_.any(wire::RUNNING) &&
                           !reports_.any(wire::ENDED);
  if (std::exchange(is_deserted_, is_deserted) == is_deserted) return;
  interim_at_ = is_deserted ? now + kHostBeat + *store * kBetweenWriters : net::kNoDeadline;
}

void Supervisor::end(bool is_hurried) {
  announce([=](wire::Assignment& news) {
    news.set_ending(true);
    news.set_hurried(is_hurried);
  });
}

// A root that is told to end gives up on the ranks that it cannot hear, for good. Their host may
// only be cut off, so it is better to abandon the run, which keeps it open for their rows.
bool Supervisor::root_should_end() const {
  if (!assignment().ending()) return false;
  if (assignment().lacks_ranks()) return true;
  if (assignment().hurried())
    return prober_->missed_ranks_for() == net::Time::zero() && prober_->root();
  return ending_at_ &&
         std::min(io_.now() - *ending_at_, prober_->heard_all_for()) >= kEndIfAllAreHeard;
}

bool Supervisor::should_abandon() const {
  if (!ending_at_) return false;
  const net::Time waited = io_.now() - *ending_at_;
  // A root that was told to end all the same is stopped before it gives up on them.
  const bool would_lose_rows = !assignment().lacks_ranks() &&
                               prober_->told_to_end_for() >= kBeforeRootGivesUp &&
                               prober_->missed_ranks_for() >= kBeforeRootGivesUp - tree::kSilence;
  // A program that went on after SIGTERM has used up the time that an outage had to heal.
  const std::optional<net::Time>& terminated_at = circumstances_.terminated_at;
  const tree::wire::Status* root = prober_->root();
  const bool is_out_of_time =
      assignment().hurried() && terminated_at && io_.now() - *terminated_at >= kAbandonInAHurry &&
      prober_->standstill() >= kStandstill &&
      (!root || root->saving_ms() * 1ms >= kStandstill ||
       (!assignment().lacks_ranks() && prober_->missed_ranks_for() >= kUnanswered));
  return waited >= kAbandonRegardless || would_lose_rows || is_out_of_time ||
         assignment().lost_its_log() ||
         (waited >= (assignment().hurried() ? kAbandonInAHurry : kAbandon) &&
          prober_->standstill() >= kStandstill);
}

// It has no root that could end it.
void Supervisor::tend_shelved() {
  if (!std::exchange(has_released_ports_, true)) platform_.release(launch_, std::nullopt);
  const bool is_forsaken = store_place() && !hears_running() &&
                           io_.now() - coordinator_heard_at_ >= kEndsWithoutCoordinator;
  if (assignment().abandoned() || !(assignment().ending() || is_forsaken)) return;
  announce([](wire::Assignment& news) {
    news.set_ending(true);
    news.set_abandoned(true);
  });
}

// Its agent seals the rows on the stores, but those may be out until the host has gone.
void Supervisor::notice_giving_back() {
  has_had_sigterm_ |= circumstances_.terminated_at.has_value();
  if (has_had_sigterm_ && circumstances_.processes == wire::ENDED && !given_back_at_)
    given_back_at_ = io_.now();
}

// Rows are kept anew once the processes that went on, or began later, have ended too.
void Supervisor::notice_further_rows() {
  has_run_since_keeping_ |= rows_ != Work::kNotBegun && circumstances_.processes == wire::RUNNING;
  if (rows_ == Work::kDone && circumstances_.processes == wire::ENDED &&
      std::exchange(has_run_since_keeping_, false))
    rows_ = Work::kNotBegun;
}

bool Supervisor::should_keep_rows() const {
  if (rows_ != Work::kNotBegun || !circumstances_.ring_set || rows_are_safe(assignment()))
    return false;
  if (assignment().abandoned()) return true;
  const net::Time since = std::min({circumstances_.welcomed_at, ending_at_.value_or(io_.now()),
                                    given_back_at_.value_or(io_.now())});
  return circumstances_.processes == wire::ENDED && io_.now() - since >= kKeepRows;
}

void Supervisor::keep_rows() {
  rows_ = Work::kBegun;
  platform_.keep_rows(launch_, *circumstances_.ring_set, [this] {
    rows_ = Work::kDone;
    report();
  });
}

// The coordinator is first, because the trace belongs on its host if the hosts share no disk. But a
// job that reaches its time limit loses its batch script first.
bool Supervisor::should_write() const {
  if (!closed_at_ || trace_ != Work::kNotBegun || assignment().has_outcome()) return false;
  const net::Time now = io_.now();
  net::Time turn{};
  if (!self_.coordinates()) {
    const std::optional<uint32_t> store = store_place();
    if (!store || (!assignment().ended() && !reports_.include_two_of(assignment()))) return false;
    const bool coordinator_is_gone =
        now - coordinator_heard_at_ >= in_touch_for(beat()) ||
        now - std::max(coordinator_heard_at_, *closed_at_) >= kUnanswered;
    turn =
        (coordinator_is_gone ? net::Time::zero() : kCoordinatorWrites) + *store * kBetweenWriters;
  }
  const net::Time waited = now - *closed_at_;
  // Word of the end may come from a host, before any store has answered the coordinator with it.
  if (self_.coordinates() && assignment().ended() && !launch_.lasting_stores() &&
      store_to_keep(assignment(), prober()).empty()) {
    turn = kMissed;
  }
  if (assignment().ended()) return waited >= turn;
  // Hosts first report to the coordinator when they hear that the run is abandoned. One that has
  // lost its rings never says that it has kept them.
  return waited >= turn + (circumstances_.awaits_rows ? kKeepRows : 2 * kProbe) &&
         !reports_.any(wire::UNKEPT);
}

void Supervisor::write_trace() {
  trace_ = Work::kBegun;
  platform_.write_trace(launch_, [this](wire::Outcome outcome) {
    trace_ = Work::kDone;
    // Only the coordinator chooses, lest two hosts each remove the copy that the other keeps.
    const bool may_shrink = self_.coordinates() && outcome.verified() && launch_.temporary_folder();
    if (may_shrink) outcome.set_kept_store(store_to_keep(assignment(), prober()));
    announce([&](wire::Assignment& news) { *news.mutable_outcome() = outcome; });
  });
}

// If the stores lack steps, the hosts first copy those to disk.
void Supervisor::plan_interim_trace() {
  const tree::wire::Status* root = prober_ ? prober_->root() : nullptr;
  const bool all_is_saved = root && root->has_header() && root->progress().silent() == 0 &&
                            root->saving_ms() * 1ms < kUnanswered;
  interim_at_ = io_.now() + (all_is_saved ? 0s : kMissed);
  if (!all_is_saved)
    announce([&](wire::Assignment& news) { news.set_copy_rows_ns(io_.now().count()); });
}

// That does not count as keeping them, since the processes go on.
void Supervisor::copy_rows() {
  if (!circumstances_.ring_set || rows_are_safe(assignment()) ||
      std::exchange(copied_rows_ns_, assignment().copy_rows_ns()) == assignment().copy_rows_ns())
    return;
  platform_.keep_rows(launch_, *circumstances_.ring_set, [] {});
}

// The last one waits for it, lest this take its place.
void Supervisor::write_interim_trace() {
  interim_at_ = net::kNoDeadline;
  trace_ = Work::kBegun;
  platform_.write_interim_trace(launch_, [this] { trace_ = Work::kNotBegun; });
}

// Without the coordinator and two stores' hosts, nobody may decide that the run is over.
bool Supervisor::is_stranded() const {
  return !self_.coordinates() && contacts_.contains(self_.coordinator) &&
         !reports_.include_two_of(assignment()) && !assignment().ended() &&
         !assignment().has_outcome() && io_.now() - needed_at_ >= kEndsWithoutCoordinator;
}

// The kept rows can prove it instead. Each try reads them all, so tries come ever more rarely.
void Supervisor::write_whole_trace() {
  next_whole_trace_at_ = net::kNoDeadline;
  platform_.write_whole_trace(launch_, [this](std::optional<wire::Outcome> outcome) {
    next_whole_trace_at_ = io_.now() + (io_.now() - needed_at_) / 2;
    if (!outcome) return;
    announce([&](wire::Assignment& news) {
      news.set_abandoned(true);
      *news.mutable_outcome() = *outcome;
    });
  });
}

void Supervisor::finish() {
  const bool hopeless = !self_.coordinates() && circumstances_.processes != wire::RUNNING &&
                        (io_.now() - needed_at_ >= kLeaveAlone ||
                         (circumstances_.terminated_at && alone_for() >= kLeaveTerminated));
  // A host that was silent as its ranks began hears the outcome before it hears whose they are.
  const bool may_have_rows = !self_.coordinates() && !circumstances_.ring_set &&
                             !knows_all_rings_ && !rows_are_safe(assignment());
  const bool is_over = assignment().has_outcome() && !may_have_rows;
  if (finished_ || rows_ == Work::kBegun || (!is_over && !hopeless)) return;
  finished_ = true;
  platform_.run_roles(launch_, {});
  platform_.tidy(launch_, circumstances_.ring_set);
  platform_.release(launch_, circumstances_.ring_set);
}

}  // namespace laggard::launch
