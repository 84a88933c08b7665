#include "store/remover.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "model/error.h"
#include "model/text.h"
#include "store/segment_names.h"
#include "store/session.h"

namespace laggard::store {
namespace {

constexpr net::Time kAskInterval = std::chrono::milliseconds(50);
constexpr net::Time kPatienceForAnswers = std::chrono::seconds(5);
// A file system may take long to free a large log.
constexpr net::Time kPatienceForTwo = std::chrono::seconds(60);
constexpr net::Time kPatienceForThird = std::chrono::seconds(10);

bool has_removed(const Status& status) { return status.state().has_removal(); }

std::string why_unanswered(const Remover& remover, net::EventLoop& loop) {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (remover.answer_of(store)) continue;
    const net::Address& address = remover.directory().address(store);
    const std::string failure = loop.last_failure(address);
    return fmt::format("store {} at {} does not answer{}. Start or replace it first", store,
                       printable(address), failure.empty() ? "" : " (" + failure + ")");
  }
  return "two of the stores are still recovering it";
}

}  // namespace

std::string removal_text(const std::string& run, const Removal& removal) {
  constexpr int64_t kEndOfYear9999 = 253'402'300'799;
  const std::time_t at = std::clamp<int64_t>(removal.unix_seconds(), 0, kEndOfYear9999);
  return fmt::format("run {} was removed on {:%Y-%m-%d at %H:%M} UTC", run, fmt::gmtime(at));
}

Remover::Remover(net::Io& io, Directory directory, std::string run, bool force,
                 int64_t unix_seconds)
    : io_(io),
      run_(std::move(run)),
      force_(force),
      unix_seconds_(unix_seconds),
      directory_(std::move(directory)),
      quorum_(io, directory_, run_) {}

void Remover::on_message(const net::Address&, net::Service service, std::string_view bytes) {
  if (const auto listing = parse_segment_message(service, bytes)) {
    if (listing->kind() == SegmentMessage::LISTING && listing->run() == run_ &&
        listing->index() < kStores)
      has_segments_[listing->index()] = listing->names_size() + listing->damaged_names_size() > 0;
  } else if (const auto message = parse(bytes); message && quorum_.is_answer(message->status())) {
    const Status& status = message->status();
    quorum_.on_status(status);
    std::optional<Status>& latest = answers_[status.index()];
    if (!latest || is_newer(status, *latest)) latest = status;
  }
  if (standing() == Standing::kAsking) decide();
}

void Remover::on_tick() {
  if (standing() == Standing::kRefused || standing() == Standing::kOnAll) return;
  SegmentMessage list = segment_message(SegmentMessage::LIST, run_);
  list.set_last_rank(UINT32_MAX);
  for (uint32_t store = 0; store < kStores; ++store) {
    if (!quorum_.is_due(store, kAskInterval)) continue;
    if (!has_segments_[store]) send(io_, directory_.address(store), list);
    quorum_.ask(store, {});
  }
}

const Status* Remover::answer_of(uint32_t store) const {
  const std::optional<Status>& answer = answers_.at(store);
  const bool holds_place =
      answer && answer->members(store).generation() >= directory_.member(store).generation();
  return holds_place ? &*answer : nullptr;
}

Remover::Standing Remover::standing() const {
  if (!refusal_.empty()) return Standing::kRefused;
  if (!quorum_.removal()) return Standing::kAsking;
  if (!quorum_.two(has_removed)) return Standing::kRemoving;
  for (uint32_t store = 0; store < kStores; ++store) {
    if (!answer_of(store) || !has_removed(*answer_of(store))) return Standing::kOnTwo;
  }
  return Standing::kOnAll;
}

// A full disk is no reason: a run's state is written in place.
std::string Remover::why_a_store_cannot() const {
  for (uint32_t store = 0; store < kStores; ++store) {
    const Status& answer = *answer_of(store);
    const std::string who =
        fmt::format("store {} at {}", store, printable(directory_.address(store)));
    if (!answer.has_removals_left())
      return who + " is of a release before 1.5, and would keep it. Upgrade that store first";
    if (answer.removals_left() == 0) {
      return fmt::format("{} may not open its files, or has reached the limit of {} removals", who,
                         kMaxRemovals);
    }
  }
  return {};
}

void Remover::decide() {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (!answer_of(store) || !has_segments_[store]) return;
  }
  refusal_ = why_a_store_cannot();
  const auto two = quorum_.two([](const Status&) { return true; });
  if (!refusal_.empty() || !two) return;

  Mark log = furthest_commit(*two);
  bool is_known = std::ranges::count(has_segments_, true) > 0;
  for (const std::optional<Status>& answer : answers_) {
    const RunState& state = answer->state();
    is_known |= state.promised() != 0 || state.committed().records() > 0;
    if (answer->ready() && state.committed().records() > log.records()) log = state.committed();
  }
  if (!is_known) {
    refusal_ = "the stores hold no such run; `laggard runs` lists theirs";
  } else if (!log.ended() && !force_) {
    refusal_ = quorum_.any(&Status::led)
                   ? "it is still being recorded. With --force its job goes on, and saves no more"
                   : "it has not ended, and its job may yet go on. `laggard close` ends it, and "
                     "--force removes it as it is";
  } else {
    found_ = log;
    Removal removal;
    removal.set_origin(log.origin());
    removal.set_unix_seconds(unix_seconds_);
    quorum_.note_removal(removal);
    for (uint32_t store = 0; store < kStores; ++store) quorum_.ask(store, {});
  }
}

Removed remove_run(const net::Cluster& cluster, const std::string& run, bool force) {
  using enum Remover::Standing;
  net::EventLoop loop(client_options(cluster));
  Remover remover(loop, Directory(cluster.stores), run, force, std::time(nullptr));
  const auto wait_past = [&](Remover::Standing standing, net::Time patience) {
    return loop.run_until(
        remover, [&] { return remover.standing() > standing; }, patience);
  };
  if (!wait_past(kAsking, kPatienceForAnswers) || remover.standing() == kRefused) {
    throw Error("run {} stays, because {}", run,
                remover.standing() == kRefused ? remover.refusal() : why_unanswered(remover, loop));
  }
  if (!wait_past(kRemoving, kPatienceForTwo)) {
    throw Error("two stores did not confirm that run {} is removed, though it may be; try again",
                run);
  }
  wait_past(kOnTwo, kPatienceForThird);
  Removed removed;
  if (remover.found()) removed.bytes = remover.found()->bytes();
  for (uint32_t store = 0; store < kStores; ++store) {
    if (!remover.answer_of(store) || !has_removed(*remover.answer_of(store)))
      removed.late_stores.push_back(remover.directory().address(store));
  }
  return removed;
}

}  // namespace laggard::store
