#include "launch/protocol/foreman.h"

#include <algorithm>
#include <utility>

#include "format/record.h"
#include "launch/protocol/assignment.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {

Foreman::Foreman(net::Io& io, wire::Seating seating)
    : io_(io), seating_(std::move(seating)), term_(io.random()) {}

void Foreman::take_hello(const net::Address& from, wire::Hello hello) {
  if (hello.seat() >= kMostSeats) return;
  const net::Time now = io_.now(), sent_at(hello.clock_ns());
  const auto [entry, is_new] = members_.try_emplace(hello.seat());
  Member& member = entry->second;
  if (!is_new && hello.clock_ns() < member.hello.clock_ns()) return;  // It was overtaken.
  member.behind =
      is_new ? now - sent_at : follow_clock(member.behind, member.heard_at, sent_at, now);
  member.heard_at = now;
  member.reply_to = from;
  member.asked_at.reset();
  member.gone_at.reset();
  if (hello.terminated_ns() != 0 && hello.terminated_ns() != member.hello.terminated_ns())
    member.warned_at = now;
  if (hello.complaint() != member.hello.complaint()) member.complained_at = now;
  member.hello = std::move(hello);
  has_news_ = true;
  if (from.empty()) return;
  wire::Message message;
  message.set_receipt(true);
  post(io_, from, message);
}

void Foreman::on_gone(const net::Address& peer) {
  for (auto& [seat, member] : members_) {
    if (member.reply_to != peer || member.gone_at) continue;
    member.gone_at = io_.now();
    next_silence_at_ = std::min(next_silence_at_, io_.now() + kGuardRestarts);
  }
}

std::optional<wire::Muster> Foreman::take_muster() {
  const net::Time now = io_.now();
  if (!(has_news_ || now >= next_silence_at_) || now < next_muster_at_ ||
      !members_.contains(seating_.seat())) {
    return std::nullopt;
  }
  has_news_ = false;
  next_muster_at_ = now + (std::ssize(members_) - 1) * kMusterPauseForEach;
  if (!unanswered_since_) unanswered_since_ = now;
  next_silence_at_ = net::kNoDeadline;
  std::vector<const CrewMember*> all;
  for (const auto& [seat, member] : members_) {
    all.push_back(&member);
    for (const net::Time limit : {kRollCall, kMissed}) {
      if (member.asked_at && member.silence(now) < limit)
        next_silence_at_ = std::min(next_silence_at_, *member.asked_at + limit);
    }
    for (const net::Time limit : {kGuardRestarts, kVacancy}) {
      if (member.gone_at && now - *member.gone_at < limit)
        next_silence_at_ = std::min(next_silence_at_, *member.gone_at + limit);
    }
  }
  wire::Muster muster = muster_of(all, std::max(orders_.nominees(), 1U), now);
  *muster.mutable_seating() = seating_;
  muster.set_term(term_);
  add_name(muster, members_.at(seating_.seat()).hello);
  return muster;
}

std::optional<wire::Welcome> Foreman::take_orders(wire::Orders orders) {
  if (orders.common().clock_ns() < orders_.common().clock_ns() && orders.common().clock_ns() != 0) {
    return std::nullopt;  // They were overtaken.
  }
  const net::Time now = io_.now();
  unanswered_since_.reset();
  has_news_ |= orders.common().wants_hello() || orders.nominees() > orders_.nominees();
  orders_ = std::move(orders);
  take_shares();
  // The coordinator asks again and again while one host keeps it waiting, which the others are
  // spared.
  const bool is_calling_roll = std::ranges::any_of(members_, [&](const auto& entry) {
    return entry.second.asked_at && entry.second.silence(now) < kRollCall;
  });
  std::optional<wire::Welcome> own;
  for (auto& [seat, member] : members_) {
    if (member.heard_at.count() <= orders_.common().clock_ns())
      member.passed_on_ns = member.hello.clock_ns();
    wire::Message message;
    wire::Welcome& welcome = *message.mutable_welcome() = welcome_for(member);
    if (seat == seating_.seat()) {
      own = std::move(welcome);
      continue;
    }
    const bool is_asked = welcome.wants_hello() && (!is_calling_roll || member.asked_at);
    welcome.clear_wants_hello();
    const uint64_t digest = format::checksum(welcome.SerializeAsString());
    if (std::exchange(member.welcomed, digest) == digest && !is_asked) continue;
    welcome.set_wants_hello(is_asked);
    if (is_asked && !member.asked_at) member.asked_at = now;
    post(io_, member.reply_to, message);
  }
  return own;
}

// Ring sets are joined otherwise once they have a launch, so the coordinator needs a new muster.
void Foreman::take_shares() {
  share_seats_ = mapped(orders_.shares(), [](const auto& one) { return seats_of(one.seats()); });
  for (auto& [seat, member] : members_) {
    std::vector<uint32_t> owners(member.hello.ring_sets_size());
    for (int index = 0; index < orders_.shares_size(); ++index) {
      const wire::Share& share = orders_.shares(index);
      if (share_seats_[index][seat] && share.ring_set() < owners.size())
        owners[share.ring_set()] = share.launch();
    }
    member.owners.resize(owners.size());
    has_news_ |= std::exchange(member.owners, owners) != owners;
  }
}

wire::Welcome Foreman::welcome_for(const Member& member) const {
  const wire::Hello& hello = member.hello;
  wire::Welcome welcome = orders_.common();
  welcome.set_clock_ns(member.passed_on_ns);
  if (!hello.known().empty()) welcome.clear_first();
  if (hello.seat() != seating_.seat()) welcome.clear_bequest();
  for (const wire::Launch& launch : orders_.launches()) {
    if (std::ranges::binary_search(welcome.over() ? hello.finished() : hello.known(),
                                   launch.number())) {
      continue;
    }
    wire::Launch& added = *welcome.add_launches() = launch;
    // The others get the aggregators down their tree, or the bytes sent here would be quadratic.
    if (std::ranges::count(launch.assignment().stores(), hello.host(), &wire::Place::host) == 0)
      added.mutable_assignment()->clear_aggregators();
    add_ancestors(hello.seat(), added);
  }
  welcome.mutable_owners()->Resize(hello.ring_sets_size(), 0);
  for (int index = 0; index < orders_.shares_size(); ++index) {
    const wire::Share& share = orders_.shares(index);
    if (!share_seats_[index][hello.seat()] || share.ring_set() >= member.owners.size()) continue;
    if (share.is_assigned()) welcome.set_owners(share.ring_set(), share.launch());
    if (share.is_whole()) welcome.add_whole(share.ring_set());
  }
  // A host that was silent must not leave on old news, with rings that nobody knows of.
  if (!hello.is_final()) welcome.clear_over();
  for (int set = 0; set < hello.ring_sets_size(); ++set) {
    if (hello.ring_sets(set).ranks() > 0 && member.owner_of(set) == 0) welcome.clear_over();
  }
  return welcome;
}

// A parent has a lower seat than its child, so there is no cycle whichever hosts have been heard.
void Foreman::add_ancestors(uint32_t seat, wire::Launch& launch) const {
  while (seat > 0) {
    seat = (seat - 1) / std::max(orders_.fan_in(), 1U);
    if (const auto above = members_.find(seat); above != members_.end())
      launch.add_ancestors(above->second.hello.supervisor());
  }
  launch.mutable_ancestors()->MergeFrom(orders_.ancestors());
}

// A host that has not finished says hello at least once in kMissed.
bool Foreman::may_leave() const {
  return !has_news_ && std::ranges::all_of(members_, [&](const auto& entry) {
    const Member& member = entry.second;
    return member.hello.finished_size() == member.hello.known_size() ||
           io_.now() - member.heard_at >= 2 * kMissed;
  });
}

}  // namespace laggard::launch
