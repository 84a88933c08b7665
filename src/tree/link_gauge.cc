#include "tree/link_gauge.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

// Each echo is twice as large as the last, until one takes so long. The stores' answers to the root
// wait behind it.
constexpr net::Time kLongestEcho = 2 * kLate;
constexpr size_t kFirstEchoBytes = size_t{4} << 10;
constexpr size_t kLargestEchoBytes = size_t{1} << 20;
constexpr net::Time kLongestTry = 2s;
// The first may have waited for its connections, so a low rate has to show twice.
constexpr uint32_t kSlowTries = 2;
constexpr uint32_t kMostTries = 4;
constexpr net::Time kBetweenTries = 1s;
// The aggregators take turns, or they would measure the stores' links.
constexpr net::Time kTurn = 100ms;
constexpr uint32_t kTurns = 64;

}  // namespace

void LinkGauge::hear(const wire::LinkQuestion& question) {
  is_asked_ = question.id() != 0;
  if (!is_asked_ || question.id() == question_.id()) return;
  question_ = question;
  tries_ = slow_tries_ = 0;
  best_rate_ = 0;
  has_answer_ = false;
  began_at_.reset();
  due_at_ = io_.now() + index_ % kTurns * kTurn;
}

// An echo may also wait behind a record or a segment that is still moving.
bool LinkGauge::on_tick() {
  if (io_.now() < due_at_) return false;
  const auto is_crawling = [&](const auto& awaited) {
    const auto& [store, echo] = awaited;
    return io_.now() - echo.sent_at >= kLongestEcho &&
           std::max(io_.sending_at(store), io_.receiving_at(store)) >= echo.sent_at + kLate;
  };
  const bool is_full = began_at_ && !was_paused_ && std::ranges::any_of(awaited_, is_crawling);
  began_at_ ? end_try() : begin_try();
  return is_full;
}

void LinkGauge::begin_try() {
  ++tries_;
  ++mark_;
  was_paused_ = false;
  awaited_.clear();
  for (const net::Address& store : cluster_.stores) {
    if (!share_a_host(store, cluster_.aggregators[index_])) send_to(store, kFirstEchoBytes, false);
  }
  due_at_ = net::kNoDeadline;
  if (awaited_.empty()) return;
  began_at_ = io_.now();
  due_at_ = io_.now() + kLongestTry;
  received_before_ = io_.received_bytes();
}

void LinkGauge::send_to(const net::Address& store, size_t bytes, bool follows_late_one) {
  awaited_[store] = {bytes, io_.now(), follows_late_one};
  io_.send(store, net::Service::kEcho, std::make_shared<const std::string>(bytes, mark_));
}

// A cut or a pause makes one echo late, and a full link one after another.
bool LinkGauge::on_echo(const net::Address& from, std::string_view bytes) {
  const auto awaited = awaited_.find(from);
  if (!began_at_ || awaited == awaited_.end() || awaited->second.bytes != bytes.size() ||
      bytes.front() != mark_)
    return false;
  const net::Time took = io_.now() - awaited->second.sent_at;
  const bool is_late = took >= kLate && !was_paused_;
  const bool is_full = is_late && awaited->second.follows_late_one;
  const size_t next_bytes = took < kLongestEcho ? 2 * bytes.size() : bytes.size();
  has_enough() ? end_try() : send_to(from, std::min(next_bytes, kLargestEchoBytes), is_late);
  return is_full;
}

// As much as an ample link carries in a second.
bool LinkGauge::has_enough() const {
  return io_.received_bytes() - received_before_ >= question_.ample_rate();
}

void LinkGauge::end_try() {
  const net::Time took = std::max<net::Time>(io_.now() - *std::exchange(began_at_, {}), 1ms);
  const uint64_t rate = (io_.received_bytes() - received_before_) * 1000 / (took / 1ms);
  best_rate_ = std::max(best_rate_, rate);
  slow_tries_ += !was_paused_;
  has_answer_ = rate >= question_.ample_rate() || slow_tries_ == kSlowTries;
  due_at_ = has_answer_ || tries_ == kMostTries ? net::kNoDeadline : io_.now() + kBetweenTries;
}

std::optional<wire::LinkRate> LinkGauge::answer() const {
  if (!is_asked_) return std::nullopt;
  wire::LinkRate answer;
  answer.set_question(question_.id());
  if (has_answer_) answer.set_rate(best_rate_);
  return answer;
}

}  // namespace laggard::tree
