#include "agent/contacts.h"

#include <algorithm>
#include <utility>

namespace laggard::tree {
namespace {

constexpr uint32_t kContacts = 4;
constexpr uint32_t kAcquaintances = 3;  // The first of them.
// From one answer to the next, if only one of them can be reached.
constexpr net::Time kRoundOfHellos = kOverdue + kContacts * kHelloPause;
// An agent that is itself starved gets few answers from anyone, and accuses nobody.
constexpr uint32_t kAnswersBeforeAccusing = 3;

wire::Message plain_hello() {
  wire::Message message;
  message.mutable_hello();
  return message;
}

}  // namespace

Contacts::Contacts(net::Io& io, const net::Cluster& cluster, Plan& plan)
    : io_(io),
      cluster_(cluster),
      plan_(plan),
      first_contact_(io.random() % cluster.aggregators.size()),
      hello_sent_at_(io.now() - kHelloPause),
      heard_at_(io.now() - kSuspicion),
      tree_heard_at_(heard_at_),
      in_touch_since_(io.now()) {}

void Contacts::hear_aggregator(const wire::Message& message, Streams& streams) {
  // An aggregator that is cut off with this agent answers, but that says nothing against the leaf.
  // While others that have a root answer too, it is cut off alone.
  if (!message.lost_root()) tree_heard_at_ = io_.now();
  if (io_.now() - tree_heard_at_ >= kSuspicion) in_touch_since_ = io_.now();
  if (unanswered_for() >= kSuspicion) {
    in_touch_since_ = io_.now();
    for (auto& [tile, stream] : streams) stream.cadence.hurry();
  }
  heard_at_ = io_.now();
  if (!message.has_credit() && std::exchange(unanswered_hellos_, 0) > 0 && !streams.empty()) {
    hello_pause_ = kHeartbeat;  // That aggregator will pass on any new plan by itself.
    for (auto& [tile, stream] : streams) ++stream.hellos_answered;
  }
}

void Contacts::ask_at_once() {
  ask_soon();
  hello_sent_at_ = io_.now() - hello_pause_;
}

void Contacts::look_for_plan(const Doubts& doubts, Streams& streams) {
  const net::Time now = io_.now();
  wire::Message message;
  wire::Hello& hello = *message.mutable_hello();
  if (doubts.about_clock) hello.set_sent_ns(now.count());
  hello.set_holds_rings_back(doubts.holds_rings_back);
  // A leaf that fails with the block's rows in hand leaves no message unanswered.
  bool lost = streams.empty() || doubts.about_clock || doubts.holds_rings_back ||
              (doubts.unsaved_for >= kSavePatience && doubts.unsaved_for < kSuspicion);
  for (auto& [tile, stream] : streams) {
    const bool is_overdue = now - stream.waiting_since.value_or(now) >= kLeafPatience;
    lost |= stream.needs_plan || is_overdue;
    if (is_overdue && stream.leaf) {
      stream.sending_at =
          std::max(stream.sending_at, io_.sending_at(cluster_.aggregators[*stream.leaf]));
    }
    if (const auto ms = unreachable_for(stream) / 1ms; ms > hello.unreachable_ms()) {
      hello.set_unreachable(*stream.leaf);
      hello.set_unreachable_ms(std::min<int64_t>(ms, UINT32_MAX));
    }
  }
  if (!lost) return;
  if (!streams.empty()) plan_.learn(plan_.roused(now));
  hello.set_ranks(doubts.ranks);
  hello.set_ring(doubts.ring);
  ask_next(message);
}

// An agent keeps to a few aggregators while one of them answers, so as not to connect to every one.
void Contacts::ask_next(const wire::Message& message) {
  if (++unanswered_hellos_ > kContacts) {
    first_contact_ += kContacts;
    unanswered_hellos_ = 1;
    if (!cluster_.supervisor.empty() && unanswered_for() >= kReconnection)  // All may have moved.
      post(io_, cluster_.supervisor, cluster_.run, plan_, message);
  }
  const size_t aggregators = cluster_.aggregators.size();
  const uint32_t contact = first_contact_ + hellos_++ % kContacts;
  hello_sent_at_ = io_.now();
  hello_pause_ = std::min(kHelloPause, 2 * hello_pause_);
  greet(contact, message);
  // Many on one host fall silent together, and asking each in turn would take seconds.
  for (uint32_t ahead = 1; unanswered_hellos_ > 1 && ahead < aggregators; ++ahead) {
    if (share_a_host(cluster_.aggregators[contact % aggregators],
                     cluster_.aggregators[(contact + ahead) % aggregators]))
      continue;
    if (ahead > 1) greet(contact + ahead, message);
    break;
  }
}

void Contacts::make_acquaintances() {
  for (size_t turn = 0; turn < std::min<size_t>(kAcquaintances, cluster_.aggregators.size());
       ++turn)
    greet(first_contact_ + turn, plain_hello());
}

void Contacts::open_spare_links(const Streams& streams) {
  for (const auto& [tile, stream] : streams) greet(plan_.stand_in({0, tile}), plain_hello());
}

void Contacts::greet(size_t aggregator, const wire::Message& message) {
  post(io_, cluster_.aggregators[aggregator % cluster_.aggregators.size()], cluster_.run, plan_,
       message);
}

// An agent that has just started, or was itself cut off, blames nobody until its connection could
// have opened.
net::Time Contacts::unreachable_for(const Stream& stream) const {
  const net::Time now = io_.now();
  const bool others_answer =
      stream.hellos_answered >= kAnswersBeforeAccusing && now - heard_at_ < kRoundOfHellos;
  if (!stream.leaf || !stream.waiting_since || !others_answer) return 0s;
  const net::Time since = std::max(*stream.waiting_since, stream.sending_at);
  if (stream.answered_at < in_touch_since_)
    return now - std::max(since, in_touch_since_) - kOpening;
  const net::Time opening =
      stream.leaf_has_answered ? 0s : opening_after_move(plan_.tiling().ranks);
  return now - since - opening;
}

}  // namespace laggard::tree
