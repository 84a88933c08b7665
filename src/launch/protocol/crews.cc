#include "launch/protocol/crews.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "launch/protocol/muster.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {
namespace {

// A crew of one has its host's name. A larger one has its first host's, a space and a random
// number.
std::string first_host_of(const std::string& crew) { return crew.substr(0, crew.rfind(' ')); }
bool is_of_one(const std::string& crew) { return crew == first_host_of(crew); }

// Zero if none of those ring sets is in a launch, and empty unless they are all in the same.
std::optional<uint32_t> owner_of(const Crew& crew, uint32_t ring_set, const Seats& seats) {
  const auto shares = crew.shares.find(ring_set);
  if (shares == crew.shares.end()) return 0;
  for (const auto& [launch, owned] : shares->second) {
    if ((owned & seats).any()) return includes(owned, seats) ? std::optional(launch) : std::nullopt;
  }
  return 0;
}

}  // namespace

wire::Share share_of(uint32_t ring_set, const Seats& seats, uint32_t launch) {
  wire::Share share;
  share.set_ring_set(ring_set);
  share.set_seats(to_wire(seats));
  share.set_launch(launch);
  return share;
}

Crews::Crews(net::Io& io, uint32_t lone_hosts)
    : io_(io), lone_hosts_(lone_hosts), joined_at_(io.now()) {}

// Only the coordinator that founds a crew fills it, and its name is new, so no seat is given twice.
Crews::Seated Crews::seat(const std::string& host, uint64_t machine) {
  joined_at_ = io_.now();
  if (crews_.contains(host) || crews_.size() < lone_hosts_)
    return {machine, &crews_.try_emplace(host).first->first, 0};
  if (seats_left_ > 0) {
    --seats_left_;
    return last_seated_ = {machine, last_seated_.crew, last_seated_.seat + 1};
  }
  seats_left_ = std::min<size_t>(crews_.size(), kMostSeats - 1);
  const auto crew = crews_.try_emplace(fmt::format("{} {:x}", host, io_.random())).first;
  return last_seated_ = {machine, &crew->first, 0};
}

void Crews::enter(const std::string& host, const Seated& seated) {
  crews_.at(*seated.crew).names[seated.seat] = &seated_.insert_or_assign(host, seated).first->first;
}

// The answer stays the same for one folder, whose supervisor may have had no room to note it.
uint32_t Crews::lost_ring_sets(const std::string& host, uint64_t ring_folder) {
  const Seated& seated = seated_.at(host);
  uint32_t count = 0;
  for (const auto& [ring_set, owners] : crews_.at(*seated.crew).shares) {
    for (const auto& [launch, seats] : owners) {
      if (seats[seated.seat]) count = ring_set + 1;
    }
  }
  return lost_ring_sets_.try_emplace({host, ring_folder}, count).first->second;
}

wire::Seating Crews::take_arrival(const wire::Arrival& arrival) {
  wire::Seating seating = arrival.seating();
  if (!arrival.has_seating()) {
    // Places, rings and kept rows all go by a host's name, so the first to come keeps it.
    std::string host = arrival.host();
    if (seated_.contains(host) && seated_.at(host).machine != arrival.machine())
      host = fmt::format("{}-{:06x}", host, arrival.machine() % 0x1000000);
    if (!seated_.contains(host)) enter(host, seat(host, arrival.machine()));
    seating.set_host(host);
    seating.set_crew(*seated_.at(host).crew);
    seating.set_seat(seated_.at(host).seat);
    seating.set_lost_ring_sets(lost_ring_sets(host, arrival.ring_folder()));
  }
  Crew& crew = crews_[seating.crew()];
  if (crew.foreman.empty()) crew.foreman = seating.foreman();
  const bool is_alone = seating.crew() == seating.host();
  if (crew.foreman != arrival.supervisor() &&
      (crew.foreman.empty() || is_alone || foremans_silence(crew) >= kUnanswered)) {
    crew.foreman = arrival.supervisor();
    crew.reply_to.clear();
    crew.asked_at = io_.now();
  }
  seating.set_foreman(crew.foreman);
  return seating;
}

bool Crews::hear_foreman(const net::Address& from, const wire::Muster& muster) {
  auto& [name, crew] = *crews_.try_emplace(muster.seating().crew()).first;
  if (crew.foreman.empty()) crew.foreman = muster.seating().foreman();
  if (crew.foreman != muster.seating().foreman()) return false;
  const net::Time now = io_.now(), sent_at(muster.clock_ns());
  const bool is_new = std::exchange(crew.term, muster.term()) != muster.term();
  crew.behind = is_new ? now - sent_at : follow_clock(crew.behind, crew.heard_at, sent_at, now);
  if (is_new) {
    crew.term_began_at = now;
    crew.muster.clear_clock_ns();
  }
  crew.heard_at = now;
  crew.reply_to = from;
  crew.asked_at.reset();
  crew.gone_at.reset();
  add_seats(crew, seats_of(muster.heard()));
  if (muster.idle_tasks() > crew.idle_tasks)
    idle_tasks_ += muster.idle_tasks() - std::exchange(crew.idle_tasks, muster.idle_tasks());
  for (const wire::Muster::Name& host : muster.names()) {
    if (host.seat() < kMostSeats) enter(host.host(), {host.machine(), &name, host.seat()});
  }
  return true;
}

bool Crews::take_muster(wire::Muster muster) {
  Crew& crew = crews_.at(muster.seating().crew());
  if (muster.clock_ns() < crew.muster.clock_ns()) return false;
  std::vector<Crew::Part> parts;
  for (wire::Muster::Part& part : *muster.mutable_parts()) {
    const Seats seats = seats_of(part.seats());
    const std::optional<uint32_t> owner = owner_of(crew, part.ring_set(), seats);
    if (!owner) return false;
    parts.push_back({part.ring_set(), seats, seats_of(part.safe()),
                     shifted(std::move(*part.mutable_set()), crew.behind), *owner});
  }
  crew.parts = std::move(parts);
  crew.looked_at = net::Time(muster.looked_ns()) + crew.behind;
  if (muster.terminated() > 0 && muster.terminated_ns() != crew.muster.terminated_ns()) {
    crew.warned_at = io_.now();
    crew.warned = muster.terminated();
  }
  muster.clear_parts();
  crew.muster = std::move(muster);
  return true;
}

void Crews::on_gone(const net::Address& peer) {
  for (auto& [name, crew] : crews_) {
    if (crew.reply_to != peer || crew.gone_at) continue;
    crew.gone_at = io_.now();
    suspects_until_ = io_.now() + 2 * kGuardRestarts;
  }
}

Seats Crews::killed_of(const Crew& crew) const {
  Seats killed = seats_of(crew.muster.killed());
  if (crew.gone_at && seems_killed(io_.now() - *crew.gone_at))
    killed.set(crew.muster.seating().seat() % kMostSeats);
  return killed;
}

void Crews::recall(const std::string& name, const wire::Share& share) {
  Crew& crew = crews_[name];
  crew.asked_at = io_.now();
  crew.shares[share.ring_set()][share.launch()] = seats_of(share.seats());
  add_seats(crew, seats_of(share.seats()));
}

void Crews::add_seats(Crew& crew, const Seats& seats) {
  const size_t more = (seats & ~crew.seats).count();
  if (more > 0) joined_at_ = io_.now();
  hosts_ += more;
  crew.seats |= seats;
}

net::Time Crews::foremans_silence(const Crew& crew) const {
  return crew.asked_at ? io_.now() - *crew.asked_at - std::ssize(crews_) * kEachMuster : 0s;
}

net::Time Crews::silence_of(const Crew& crew) const {
  return foremans_silence(crew) - (crew.seats.count() > 1 ? kFindingAForeman : 0s);
}

bool Crews::is_gathering(const Crew& crew) const {
  return !crew.reply_to.empty() && crew.absent().any() &&
         io_.now() - crew.term_began_at < kFindingAForeman;
}

Seats Crews::missed_of(const Crew& crew) const {
  if (silence_of(crew) >= kMissed) return crew.seats;
  const bool may_come = crew.reply_to.empty() || is_gathering(crew);
  return seats_of(crew.muster.missed()) | (may_come ? Seats() : crew.absent());
}

// A calm host says nothing, so it does not notice by itself that its foreman has died or restarted.
bool Crews::take_scattering() {
  bool some = false;
  for (const auto& [name, crew] : crews_) {
    if (crew.seats.count() > 1 && (foremans_silence(crew) >= kUnanswered || is_gathering(crew)))
      some |= std::exchange(roused_in_[name], crew.term) != crew.term;
  }
  return some;
}

std::vector<std::string> Crews::names_of(
    const std::function<Seats(const std::string&, const Crew&)>& choose) const {
  std::set<std::string> names;
  for (const auto& [name, crew] : crews_) {
    const Seats seats = choose(name, crew);
    if (seats.none()) continue;
    for (uint32_t seat = 0; seat < kMostSeats; ++seat) {
      if (!seats[seat]) continue;
      const auto known = crew.names.find(seat);
      names.insert(known != crew.names.end() ? *known->second : first_host_of(name));
    }
  }
  return {names.begin(), names.end()};
}

bool Crews::may_be_in(const std::string& crew, const std::string& host) const {
  const auto seated = seated_.find(host);
  return seated != seated_.end() ? *seated->second.crew == crew : crew == host || !is_of_one(crew);
}

// A parent's name is later than its child's, so there is no cycle whichever hosts have joined. The
// last hosts, which are often the spare ones, are then those that the watchers can invite.
std::vector<net::Address> Crews::ancestors_of(const std::string& name, uint32_t fan_in) const {
  std::vector<net::Address> ancestors;
  for (size_t place = std::distance(crews_.upper_bound(name), crews_.end()); place >= fan_in;) {
    place = place / fan_in - 1;
    const net::Address& above = std::next(crews_.rbegin(), place)->second.foreman;
    if (!above.empty()) ancestors.push_back(above);
  }
  return ancestors;
}

}  // namespace laggard::launch
