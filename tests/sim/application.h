// The traced program of every scenario. It plays a Program on processes that run the real recorder,
// on hosts that may be given back or lost.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/cluster.h"
#include "salvage/segments_on_disk.h"
#include "segment/seal.h"
#include "sim/process.h"

namespace laggard::sim {

struct Host {
  HostClock clock;
  std::vector<uint32_t> ranks;
  Stay stay;
  std::optional<Time> asked_at;       // To go, if it is given back.
  std::optional<Time> left_at;        // From then on its rings are gone.
  std::vector<std::string> segments;  // On a disk that outlasts the host.

  bool is_lost() const { return left_at && stay.end == Stay::End::kLost; }
  bool is_proven_gone() const { return is_lost() && stay.proven_at(); }
};

class Application {
 public:
  Application(World& world, const Scenario& scenario);

  std::unique_ptr<net::Node> make_agent(net::Io& io, const net::Cluster& cluster, uint32_t host);
  // For a host that has rebooted, and so has no rings.
  static std::unique_ptr<net::Node> make_agent_after_reboot(net::Io& io,
                                                            const net::Cluster& cluster,
                                                            uint32_t host,
                                                            std::function<Time()> uptime);
  // For an aggregator, which sees the disk that outlasts the hosts.
  salvage::FindOnDisk disk() const;
  // All of a host's rings as one segment, as its supervisor makes it. Empty if it has none.
  std::string seal_rings(uint32_t host, const segment::Origin& origin) const;
  const std::deque<Process>& processes() const { return processes_; }
  std::deque<Process>& processes() { return processes_; }
  const std::deque<Host>& hosts() const { return hosts_; }
  std::deque<Host>& hosts() { return hosts_; }
  // Takes the host's rings away, and any process that still runs there.
  void remove_host(uint32_t host);
  // Every process dies now, as at a time limit.
  void kill();
  void set_calendar(uint32_t host, Time by) { hosts_.at(host).clock.calendar_ahead += by; }

  // Whether every process has recorded all that it ever will.
  bool stopped() const;
  // Whether only a user can end the run, since some process will never be seen to end.
  bool has_open_ends() const;
  // The same, but for those whose host will be proven gone.
  bool has_ends_without_proof() const;
  uint64_t longest_steps() const;

  static std::string host_name(uint32_t host) { return "host" + std::to_string(host); }

  // Called whenever an agent frees rows.
  std::function<void(uint64_t step)> on_release;
  // Called when a host's Stay ends. It must remove_host() once the host has gone.
  std::function<void(uint32_t host)> on_leaving;

 private:
  class WatchedRing;
  class Finder;

  void hand_in_row(Process& process);
  int64_t draw_value(size_t region);
  int64_t largest_value() const;
  void go_on();
  void act(Process& process, Phase::Gait gait);
  void end(Process& process);

  World& world_;
  const Scenario& scenario_;
  const Program program_;
  std::deque<Host> hosts_;
  std::deque<Process> processes_;

  // By rank.
  struct Stride {
    uint64_t released = 0;
    Time last_at = kAllStarted;  // When its last step was due, whether or not it marked that.
    uint64_t count = 0;
  };
  std::vector<Stride> strides_;
};

}  // namespace laggard::sim
