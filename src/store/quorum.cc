#include "store/quorum.h"

namespace laggard::store {
namespace {

// A store that is late by some time has about so many of a client's questions waiting,
constexpr int kQuestionsInADelay = 8;
// but one that has lost them all is not left alone for longer than this.
constexpr net::Time kLongestPause = std::chrono::seconds(1);
constexpr size_t kMostRemembered = 64;

const Member& sender(const Status& status) { return status.members(status.index()); }

uint64_t records(const Status& status) { return status.state().committed().records(); }

bool agree(const Status& a, const Status& b) {
  return is_same(sender(a), b.members(a.index())) && is_same(sender(b), a.members(b.index())) &&
         !are_of_different_logs(a.state().committed(), b.state().committed());
}

// Of two logs of one name, the one that a store has merged with its peers' counts.
bool is_further(const Status& a, const Status& b) {
  if (!are_of_different_logs(a.state().committed(), b.state().committed()))
    return records(a) > records(b) || (records(a) == records(b) && a.ready());
  return a.ready();
}

}  // namespace

bool is_newer(const Status& a, const Status& b) {
  return is_same(sender(a), sender(b)) ? a.sequence() > b.sequence()
                                       : is_later(sender(a), sender(b));
}

Quorum::Quorum(net::Io& io, Directory& directory, std::string run)
    : io_(io),
      directory_(directory),
      run_(std::move(run)),
      next_serial_(io.random() >> 1),
      oldest_serial_(next_serial_),
      first_serial_(next_serial_) {
  require_run_name(run_);
}

void Quorum::forget() {
  first_serial_ = next_serial_;
  statuses_ = {};
  furthest_.reset();
}

uint64_t Quorum::ask(uint32_t store, Ask ask) {
  ask.set_run(run_);
  ask.set_serial(next_serial_);
  if (removal_) *ask.mutable_removal() = *removal_;
  Message message;
  *message.mutable_ask() = std::move(ask);
  send(io_, directory_.address(store), message);
  asked_at_[store] = io_.now();
  if (unanswered_[store].size() < kMostRemembered)
    unanswered_[store].push_back({next_serial_, io_.now()});
  return next_serial_++;
}

net::Time Quorum::pause_for(uint32_t store, net::Time usual) const {
  if (unanswered_[store].empty()) return usual;
  const net::Time delay = asked_at_[store] - unanswered_[store].front().asked_at;
  return std::max(usual, std::min(delay / kQuestionsInADelay, kLongestPause));
}

bool Quorum::is_due(uint32_t store, net::Time usual) const {
  return io_.now() - asked_at_[store] >= pause_for(store, usual);
}

bool Quorum::is_answer(const Status& status) const {
  return status.serial() >= oldest_serial_ && status.serial() < next_serial_ &&
         is_well_formed(status.index(), status.members());
}

bool Quorum::on_status(const Status& status) {
  if (!is_answer(status)) return false;
  if (status.state().has_removal()) removal_ = status.state().removal();
  std::erase_if(unanswered_[status.index()],
                [&](const Question& question) { return question.serial <= status.serial(); });
  if (status.serial() < first_serial_) return false;
  if (!furthest_ || is_further(status, *furthest_)) furthest_ = status;
  if (!status.ready()) {
    // An old copy must not win for having answered last.
    for (const std::optional<Status>& other : statuses_) {
      if (other && is_further(*other, *furthest_)) furthest_ = other;
    }
    return false;
  }
  directory_.learn(status.members());
  std::optional<Status>& latest = statuses_[status.index()];
  if (latest && !is_newer(status, *latest)) return false;
  latest = status;
  return true;
}

std::optional<Quorum::Pair> Quorum::two(const std::function<bool(const Status&)>& holds) const {
  for (uint32_t store = 0; store < kStores; ++store) {
    const std::optional<Status>& a = statuses_[store];
    const std::optional<Status>& b = statuses_[(store + 1) % kStores];
    if (a && b && agree(*a, *b) && holds(*a) && holds(*b)) return Pair{&*a, &*b};
  }
  return std::nullopt;
}

bool Quorum::any(const std::function<bool(const Status&)>& holds) const {
  return std::ranges::any_of(statuses_,
                             [&](const auto& status) { return status && holds(*status); });
}

const Mark& furthest_commit(const Quorum::Pair& pair) {
  const Mark& a = pair[0]->state().committed();
  const Mark& b = pair[1]->state().committed();
  return a.records() >= b.records() ? a : b;
}

}  // namespace laggard::store
