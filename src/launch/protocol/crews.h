// The coordinator's view of a job's hosts. It seats each in a crew, and from then on hears only the
// crews' foremen. The first hosts are crews of one, and each later crew is one host larger than the
// last, so both their number and their size grow as the root of the hosts. One thread.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "launch/launch.pb.h"
#include "launch/protocol/seats.h"
#include "net/node.h"

namespace laggard::launch {

struct Crew {
  // Some hosts' ring sets, as its foreman has joined them.
  struct Part {
    uint32_t ring_set = 0;
    Seats seats;
    Seats safe;
    wire::RingSet set;   // By the coordinator's clock.
    uint32_t owner = 0;  // Its launch, or zero.
  };

  net::Address foreman;
  net::Address reply_to;  // Empty until that one has been heard.
  wire::Muster muster;    // The latest that counted, without its parts.
  std::vector<Part> parts;
  Seats seats;  // All that were ever heard of.
  Seats
      settled;  // Those whose rings are all in launches, as they were after the application's end.
  bool owes_more_offers = false;
  uint32_t idle_tasks = 0;                       // The most that any muster has told of.
  std::map<uint32_t, const std::string*> names;  // By seat, as far as they are known.
  // By the ring sets' place among their hosts', and then by launch.
  std::map<uint32_t, std::map<uint32_t, Seats>> shares;

  uint64_t term = 0;
  net::Time term_began_at{};
  net::Time heard_at{};
  net::Time behind{};                  // The foreman's clock.
  net::Time looked_at = net::kAtOnce;  // Each host that is waited for has seen its rings since.
  std::optional<net::Time> asked_at;   // Since when it owes a muster.
  std::optional<net::Time> gone_at;    // When the foreman's connection ended.
  net::Time warned_at = net::kAtOnce;  // When it last told of a SIGTERM,
  uint32_t warned = 0;                 // and of how many hosts'.

  // Those that an earlier foreman has heard, and this one has not.
  Seats absent() const { return seats & ~seats_of(muster.heard()); }
};

wire::Share share_of(uint32_t ring_set, const Seats& seats, uint32_t launch);

class Crews {
 public:
  // The first `lone_hosts` are crews of one.
  Crews(net::Io& io, uint32_t lone_hosts);

  // Seats a newcomer, or tells a host who its foreman is now. That is the host itself if the last
  // one has not answered the coordinator either.
  wire::Seating take_arrival(const wire::Arrival& arrival);
  // Whether the muster's sender still is its crew's foreman. If so, the crew has answered.
  bool hear_foreman(const net::Address& from, const wire::Muster& muster);
  // Returns whether it counts. It does not if it was overtaken, or joins ring sets that have got
  // different launches since.
  bool take_muster(wire::Muster muster);
  void on_gone(const net::Address& peer);
  // From the notes of an earlier coordinator.
  void recall(const std::string& name, const wire::Share& share);

  Crew& at(const std::string& name) { return crews_.at(name); }
  const Crew& at(const std::string& name) const { return crews_.at(name); }
  const std::map<std::string, Crew>& all() const { return crews_; }
  size_t hosts() const { return hosts_; }
  // When the last host did, or else when this began.
  net::Time joined_at() const { return joined_at_; }
  // Of the launcher, on those hosts.
  size_t tasks() const { return hosts_ + idle_tasks_; }

  // How long it has owed a muster, less the time that it may need to get a new foreman.
  net::Time silence_of(const Crew& crew) const;
  // Its foreman is new, and some hosts may still be looking for it.
  bool is_gathering(const Crew& crew) const;
  // Those of its hosts that are out of touch.
  Seats missed_of(const Crew& crew) const;
  // Those whose processes seem to have just been killed.
  Seats killed_of(const Crew& crew) const;
  // Some host's connection has ended so lately that it is yet to be taken for that.
  bool may_find_killed() const { return io_.now() < suspects_until_; }
  // Whether some crew's hosts must be roused to find their foreman, since this was last asked.
  bool take_scattering();
  // In order. For a host whose name only an earlier coordinator knew, its crew's first stands.
  std::vector<std::string> names_of(
      const std::function<Seats(const std::string& name, const Crew&)>& choose) const;
  // False only if that host is known to be elsewhere.
  bool may_be_in(const std::string& crew, const std::string& host) const;
  // The supervisors above that crew's, the parent first.
  std::vector<net::Address> ancestors_of(const std::string& name, uint32_t fan_in) const;

 private:
  // All that is kept of each host.
  struct Seated {
    uint64_t machine = 0;
    const std::string* crew = nullptr;
    uint32_t seat = 0;
  };

  Seated seat(const std::string& host, uint64_t machine);
  void enter(const std::string& host, const Seated& seated);
  uint32_t lost_ring_sets(const std::string& host, uint64_t ring_folder);
  void add_seats(Crew& crew, const Seats& seats);
  net::Time foremans_silence(const Crew& crew) const;

  net::Io& io_;
  const uint32_t lone_hosts_;
  std::map<std::string, Crew> crews_;
  std::map<std::string, Seated> seated_;  // By the host's name.
  std::map<std::pair<std::string, uint64_t>, uint32_t> lost_ring_sets_;
  Seated last_seated_;
  uint32_t seats_left_ = 0;  // In that one's crew.
  size_t hosts_ = 0;
  size_t idle_tasks_ = 0;
  net::Time joined_at_;
  net::Time suspects_until_ = net::kAtOnce;
  std::map<std::string, uint64_t> roused_in_;  // The term in which a crew's hosts last were.
};

}  // namespace laggard::launch
