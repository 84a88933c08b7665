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
#include <vector>

#include "launch/protocol/supervisor.h"
#include "launch/protocol/warnings.h"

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
  std::string advice_on_unheard_ranks;
  // Until then the hosts have been told nothing, and another coordinator could start afresh.
  std::function<void()> before_assigning = [] {};
};

class Coordinator final : public net::Node {
 public:
  Coordinator(net::Io& io, Platform& platform, CoordinatorOptions options);

  void on_message(const net::Address& from, net::Channel channel, std::string_view bytes) override;
  void on_tick() override;
  // The job got SIGTERM: its application has kGraceAfterSigterm left.
  void on_stop_request() override;
  void on_application_end();

  // There will be no further launch, and each has its outcome. The hosts leave when they hear it.
  bool over() const { return over_; }
  size_t host_count() const { return hosts_.size(); }
  bool has_rings() const { return !launches_.empty(); }
  // Those with rows yet to be saved that are out of touch.
  std::vector<std::string> missed_hosts() const;
  // Those that were assigned.
  std::vector<wire::Launch> launches() const;

 private:
  struct Host {
    wire::Hello hello;
    net::Address reply_to;
    net::Time heard_at{};
    std::vector<uint32_t> owners;  // The launch of each ring set, or zero.
    std::set<net::Address> taken;  // Of its offers.
  };

  struct Launch {
    wire::RingSet set;  // Its `rings` are those of all hosts.
    std::map<std::string, uint32_t> rings_by_host;
    net::Time grew_at{};
    std::optional<Supervisor> supervisor;
    Warnings warnings;
  };

  void take_hello(const net::Address& from, wire::Hello hello);
  uint32_t owner_for(const std::string& host, const wire::RingSet& set);
  void welcome(const Host& host);
  void welcome_all();
  bool hosts_have_joined() const;
  bool all_rings_are_known(bool even_of_silent_hosts) const;
  bool is_in_touch(const Host& host) const;
  bool is_traceable(uint32_t number) const;
  void assign(uint32_t number);
  wire::Place take_offer(const std::string& host);
  void advance();

  net::Io& io_;
  Platform& platform_;
  const CoordinatorOptions options_;
  std::map<std::string, Host> hosts_;  // By name.
  std::deque<Launch> launches_;        // Launch 1 comes first.
  std::set<std::string> complaints_;
  uint32_t launched_ = options_.launched;
  net::Time joined_at_;  // When the last host did, or else when this began.
  std::optional<net::Time> terminated_at_;
  std::optional<net::Time> application_ended_at_;
  bool over_ = false;
};

}  // namespace laggard::launch
