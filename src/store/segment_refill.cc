#include "store/segment_refill.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace laggard::store {
namespace {

// After so much silence a question is repeated, and a segment that the disk refused is tried again.
constexpr net::Time kRetry = std::chrono::milliseconds(500);

}  // namespace

void SegmentRefill::begin(uint32_t peer, bool has_segments) {
  walks_.at(peer).reset();
  if (!has_segments) return;
  walks_[peer] = Walk{};
  walks_[peer]->question.set_run(kFirstRunName);
  go_on(peer);
}

bool SegmentRefill::done() const {
  return std::ranges::none_of(walks_, &std::optional<Walk>::has_value);
}

std::string SegmentRefill::unread() const {
  for (uint32_t peer = 0; peer < kStores; ++peer) {
    const std::optional<Walk>& walk = walks_[peer];
    if (walk && !walk->problem.empty())
      return fmt::format("a segment of store {}: {}", peer, walk->problem);
  }
  return {};
}

void SegmentRefill::go_on(uint32_t peer, bool at_once) {
  Walk& walk = walks_[peer].value();
  const std::string run = walk.question.run();
  while (!walk.wanted.empty() && shelf_.holds(run, walk.wanted.front())) walk.wanted.pop_front();
  walk.question = walk.wanted.empty()
                      ? segment_message(SegmentMessage::BROWSE, run, walk.listed_through)
                      : segment_message(SegmentMessage::GET, run, walk.wanted.front());
  walk.question.set_serial(context_.io.random());
  walk.ask_at = context_.io.now() + kRetry;
  if (at_once) ask(peer);
}

void SegmentRefill::ask(uint32_t peer) {
  Walk& walk = walks_[peer].value();
  walk.ask_at = context_.io.now() + kRetry;
  send(context_.io, context_.directory.address(peer), walk.question);
}

void SegmentRefill::on_tick() {
  const net::Time now = context_.io.now();
  for (uint32_t peer = 0; peer < kStores; ++peer) {
    const std::optional<Walk>& walk = walks_[peer];
    if (walk && !walk->is_writing && now >= walk->ask_at &&
        context_.io.receiving_at(context_.directory.address(peer)) < now - kRetry)
      ask(peer);
  }
}

bool SegmentRefill::on_message(SegmentMessage& message) {
  const bool is_page = message.kind() == SegmentMessage::PAGE;
  if (!is_page && message.kind() != SegmentMessage::CONTENT) return false;
  const uint32_t peer = message.index();
  if (peer >= kStores || !walks_[peer] || walks_[peer]->is_writing) return true;
  Walk& walk = *walks_[peer];
  if (is_page ? !walk.wanted.empty() || message.serial() != walk.question.serial()
              : walk.wanted.empty() || message.run() != walk.question.run() ||
                    message.name() != walk.wanted.front()) {
    return true;
  }
  if (is_page && message.names().empty() && std::exchange(walk.must_repeat, false)) {
    walk.question.set_run(kFirstRunName);
    walk.listed_through.clear();
    go_on(peer, /*at_once=*/false);
  } else if (is_page && message.names().empty()) {
    walks_[peer].reset();
  } else if (is_page) {
    walk.question.set_run(message.run());
    walk.wanted.assign(message.names().begin(), message.names().end());
    walk.listed_through = walk.wanted.back();
    go_on(peer);
  } else if (message.bytes().empty()) {  // It was dropped meanwhile, is damaged there, or unread.
    if (!message.problem().empty()) walk.problem = message.problem();
    walk.must_repeat |= !message.problem().empty();
    walk.wanted.pop_front();
    go_on(peer);
  } else if (shelf_.holds(message.run(), message.name())) {
    go_on(peer);
  } else {
    walk.ask_at = context_.io.now() + kRetry;
    walk.is_writing = shelf_.keep(std::move(message), [this, peer](bool is_held) {
      if (!walks_[peer] || !std::exchange(walks_[peer]->is_writing, false)) return;
      if (is_held) go_on(peer);
    });
  }
  return true;
}

}  // namespace laggard::store
