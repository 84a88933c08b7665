// The job's first contact, beside `laggard run`: it learns which hosts there are, tells their
// launches apart, and makes each launch's first assignment. After that the hosts can do without it,
// though it is the one that knows when the application ends. A Node, so one thread.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "launch/protocol/crews.h"
#include "launch/protocol/evidence.h"
#include "launch/protocol/lasting_stores.h"
#include "launch/protocol/layout.h"
#include "launch/protocol/supervisor.h"
#include "launch/protocol/warnings.h"
#include "tree/run_settings.h"

namespace laggard::launch {

struct CoordinatorOptions {
  net::Address address;
  wire::Launch first;  // Without an assignment. Later launches get names and folders after its.
  // Empty unless someone else runs those roles.
  std::vector<net::Address> stores;
  std::vector<net::Address> aggregators;
  uint32_t tile_ranks = 0;
  uint32_t aggregator_count = 0;  // If zero, it follows from the launch's size.
  uint32_t launched = 0;          // How many hosts there are, or zero if only they can tell.
  int64_t process = 0;            // Its own number.
  bool is_in_batch_job = false;
  uint32_t fan_in = kHostFanIn;
  uint32_t lone_hosts = kLoneHosts;
  uint32_t least_resting_ranks = tree::RunSettings{}.least_resting_ranks;
  std::chrono::seconds time_left{};  // Zero unless the budget is spread over the job's time.
  std::string advice_on_unheard_ranks;
  // The checksum of each "VARIABLE=value" that the application's command starts with. None of them
  // names a launch. The heir gets these, and must not get the user's secrets.
  std::set<uint64_t> environment;
  std::optional<wire::Job> bequest;  // For the heir, if there is to be one.
  // Gets a launch's note whenever that changes, before any host hears of the launch.
  std::function<void(const wire::LaunchNote&)> remember = [](const wire::LaunchNote&) {};
  // Gets each alert and each recovery as a line of JSON, once the user has been told of it.
  std::function<void(const std::string&)> on_alert = [](const std::string&) {};
  // The latest note of each launch that earlier coordinators knew, in order.
  std::vector<wire::LaunchNote> recalled;
};

class Coordinator final : public net::Node {
 public:
  Coordinator(net::Io& io, Platform& platform, CoordinatorOptions options);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override { crews_.on_gone(peer); }
  void on_tick() override;
  net::Time idle_until() const override;
  // The job got SIGTERM: its application has kGraceAfterSigterm left.
  void on_stop_request() override;
  void on_application_end();
  // Whether to ask if the job is ending, since some host has had SIGTERM. It is seldom true,
  // however many hosts there are. Without a word within kGraceAfterSigterm, it provides for either
  // if most of them had one.
  bool take_warning();
  void on_word_of_job(bool is_ending);
  // A host has rebooted, or the batch system has taken it from the job.
  void on_word_of_host(const tree::wire::Gone& gone);

  // Each launch has its outcome, and the hosts leave when they hear it. Only a host that was silent
  // can tell of a further launch, and then it is not over after all.
  bool over() const { return over_; }
  size_t host_count() const { return crews_.hosts(); }
  bool hosts_have_joined() const;  // Or the rest are no longer waited for.
  bool has_rings() const { return !launches_.empty() || !strays().empty(); }
  // Whether the root of a launch that is not over has silent ranks.
  bool misses_ranks() const;
  // Those that are out of touch, and may have rows or yet get some.
  std::vector<std::string> missed_hosts() const;
  // Some of those may have rows that are not saved, and its tracer has just been killed.
  bool misses_a_killed_host() const;
  // How many of those that the launcher was to start have never joined.
  size_t absent_hosts() const { return launched_ - std::min<size_t>(launched_, crews_.tasks()); }
  // It rises whenever there is a new reason to think that a missing host has rings.
  size_t calls_for_hosts() const;
  // Those whose rings may hold the only copy of some rows, even of a launch that nobody knows of.
  std::vector<std::string> hosts_with_unsaved_rows() const;
  // The application has ended, and every host has told of all its rings, however silent it was.
  bool has_heard_all_hosts() const;
  // Those that were assigned.
  std::vector<wire::Launch> launches() const;

 private:
  // A crew's part that is in no launch yet.
  struct Stray {
    net::Time began_at;
    std::string crew;
    size_t part;
  };

  // What one crew has of a launch.
  struct Member {
    Seats seats;
    Seats safe;  // Those that have finished it, or kept their rows.
    Seats told;  // Those that its latest muster tells of, in the next.
    std::vector<wire::RingSet> sets;
    uint32_t rings = 0;
  };

  // A host that could take roles, by its name. It lasts until the next muster.
  struct Nominee {
    const std::string* crew;
    const wire::Muster::Nominee* host;
  };
  using Nominees = std::map<std::string, Nominee>;

  struct Launch {
    wire::RingSet set;                      // Its `rings` are those of all hosts.
    std::map<std::string, Member> members;  // By crew.
    net::Time grew_at{};
    net::Time assigned_at{};
    std::optional<Supervisor> supervisor;
    wire::Launch outline;  // Its supervisor's launch as of the last note, without the aggregators.
    Warnings warnings;
    format::Alerts told_alerts;
    bool may_be_mixed = false;
    bool found_no_ports_to_spare = false;
    bool is_foreign = false;  // A stand-in knows only that an earlier coordinator gave its number.
    std::optional<std::pair<uint32_t, uint64_t>> remembered;  // Its rings and its digest then.

    bool holds_ports() const {
      return supervisor && !supervisor->finished() && !supervisor->assignment().is_shelved();
    }
    bool takes_rings() const {
      return set.rings() < set.ranks() && !(supervisor && supervisor->assignment().lacks_ranks());
    }
  };

  // Of a launch's processes: when the first began, when the last did, and when one was last alive.
  struct Span {
    net::Time began_at = net::Time::max();
    net::Time grew_at = net::Time::min();
    net::Time alive_at = net::Time::min();
    std::string parent;                  // With its host, if they all have the same.
    std::optional<std::string> command;  // Empty unless they all have the same.
    std::optional<std::string> program;  // Likewise.
  };

  enum class Verdict { kApart, kMixed, kUnknown };

  // The host of each role.
  struct Placement {
    std::vector<std::string> stores;
    std::vector<std::string> aggregators;
  };

  void take_arrival(const net::Address& from, const wire::Arrival& arrival);
  void learn_address(const std::string& host, const net::Address& supervisor);
  void tell_seating(const net::Address& to, wire::Seating seating);
  void take_muster(const net::Address& from, wire::Muster muster);
  void give_orders(const std::string& name, bool wants_hello = false);
  void call_roll();
  void call_roll_through_launches();
  bool hears_a_host_with_unkept_rows(const Launch& launch) const;
  Seats seats_with_unsaved_rows(const std::string& crew) const;
  bool may_have_unknown_rings() const;  // On a host that has told of none.
  Seats killed_with_rows(const std::string& crew) const;
  void tend(uint32_t number);
  bool outlives_command(const Launch& launch) const;
  static bool awaits_a_move(const Launch& launch);
  bool is_in_the_way(uint32_t number) const;
  bool is_between_launches() const;
  bool all_rings_are_known() const;
  bool is_traceable(uint32_t number) const;
  bool is_due(uint32_t number) const;
  bool is_put_off(const Launch& launch) const;  // Until it is whole, or the job ends.
  void assign_those_due();
  void advance();
  void settle_doubt();
  bool most_were_warned(net::Time since) const;

  // In coordinator_places.cc.
  uint32_t tiles_of(const Launch& launch) const;
  uint32_t nominees_wanted_of(const Crew& crew) const;
  bool have_all_nominated();
  Nominees nominees(bool even_of_silent_crews = false) const;
  std::vector<net::Address> free_offers(const Nominee& nominee) const;
  bool has_ports_to_spare() const;
  bool has_turn(const Launch& launch) const;
  Allocation allocation_of(const Launch& launch, const Nominees& hosts) const;
  std::optional<Placement> place_roles(const Launch& launch, const Nominees& all);
  std::optional<wire::Assignment> assignment_for(uint32_t number);  // It must then be started.
  static std::string rescued_trace_of(const Launch& launch);
  std::optional<wire::Assignment> without_roles(uint32_t number) const;
  void start(uint32_t number, wire::Assignment assignment);
  void plan_for_time_left(wire::Launch& launch) const;
  net::Address take_offer(const Nominee& nominee, uint32_t number);
  wire::Place place_on(uint32_t number, const Nominee& nominee, const net::Address& address) const;

  // In coordinator_alerts.cc.
  void tell_alerts(Launch& launch);

  // In coordinator_heir.cc.
  bool stands_in() const { return options_.first.is_of_stand_in(); }
  void appoint_heir();
  void hear_of_succession(const wire::Muster& muster);
  void pass_over(uint32_t number);

  // In coordinator_launches.cc.
  void count_rings(const std::string& name);
  std::vector<Stray> strays() const;
  bool place_strays();  // Returns whether none is left.
  const Crew::Part& part_of(const Stray& stray) const;
  bool awaits_look_up(const Stray& stray);
  void tell_of_late_number(const Stray& stray);
  uint32_t owner_for(const Stray& stray);
  bool may_be_of_next_round(const Launch& launch, const Stray& stray) const;
  bool has_gone_on_to(const Launch& launch, const Stray& stray) const;
  bool may_take(const Launch& launch, const Stray& stray) const;
  static bool may_have_changed_hosts(const Launch& one, const Launch& other);
  bool is_named(const wire::RingSet& set) const;
  Verdict judge(const Launch& first, const Launch& second) const;
  bool find_mixed_launches();  // Returns whether it is sure of all.
  bool runs(const Launch& launch) const;
  Span span_of(const Launch& launch) const;
  void refuse(uint32_t number);
  void recall(const wire::LaunchNote& note);
  void remember();

  net::Io& io_;
  Platform& platform_;
  const CoordinatorOptions options_;
  std::optional<LastingStores> lasting_stores_;
  Crews crews_;
  Masters masters_;
  std::deque<Launch> launches_;             // Launch 1 comes first.
  std::map<net::Address, uint32_t> taken_;  // Of the hosts' offers, with the latest taker.
  std::set<std::string> complaints_;
  uint32_t launched_ = options_.launched;
  net::Time roll_called_at_;
  net::Time next_rousing_at_ = net::kAtOnce;
  net::Time ticked_at_;
  net::Time time_used_{};  // Of the job's, as far as it has seen. A suspension takes none.
  net::Time wanted_offers_at_{};
  net::Time lacked_offers_at_ = net::kAtOnce;
  std::optional<net::Time> looking_up_since_;
  std::optional<net::Time> terminated_at_;
  std::optional<net::Time> application_ended_at_;
  bool has_news_ = true;  // Of the hosts' rings, some of which it has yet to act on.
  // Of the first warning that has not been taken, and of the first that was but is unexplained.
  std::optional<net::Time> warned_at_;
  std::optional<net::Time> doubted_since_;
  net::Time next_warning_at_ = net::Time::min();
  std::string heir_;             // The crew whose foreman it has asked to be that.
  net::Address stand_in_;        // As some host has said.
  bool has_heard_heir_ = false;  // Only then can a stand-in know which numbers have been given.
  bool over_ = false;
};

}  // namespace laggard::launch
