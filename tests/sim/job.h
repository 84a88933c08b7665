// A whole `laggard run` on simulated hosts: the production coordinator and supervisors, which start
// the production stores, aggregators and agents wherever they see fit.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "launch/protocol/coordinator.h"
#include "sim/application.h"
#include "sim/history.h"

namespace laggard::sim {

class Job;

// Small numbers give a few hosts the trees and crews of a large job.
struct JobShape {
  uint32_t fan_in = launch::kHostFanIn;
  uint32_t lone_hosts = launch::kLoneHosts;
  uint32_t hosts_in_rack = UINT32_MAX;
};

// Its disks and its rings are its own, and are lost with it.
class JobHost final : public launch::Platform {
 public:
  // `ring_host` is its number in the application, unless it is spare or the coordinator's.
  JobHost(Job& job, std::string name, std::optional<uint32_t> ring_host);

  // Its roles die with it, and it is soon started again.
  void kill_supervisor();
  void destroy();
  // The supervisor, and then the roles that it keeps running.
  std::vector<Machine*> processes() const;
  bool has_ranks() { return !look_at_rings().empty(); }
  bool has_left() const { return !supervisor->node() && has_exited_; }

  net::Address reserve_address() override;
  std::vector<launch::wire::RingSet> look_at_rings() override;
  void close_ring_set(uint32_t) override {}
  void run_roles(const launch::wire::Launch& launch,
                 const std::vector<launch::Duty>& duties) override;
  void remember(const launch::wire::Memory& memory) override { this->memory = memory; }
  void publish(const launch::wire::Launch& launch) override;
  void keep_rows(const launch::wire::Launch& launch, uint32_t ring_set,
                 std::function<void()> done) override;
  void write_trace(const launch::wire::Launch& launch,
                   std::function<void(launch::wire::Outcome)> done) override;
  void write_whole_trace(const launch::wire::Launch& launch,
                         std::function<void(std::optional<launch::wire::Outcome>)> done) override;
  void rescue(const launch::wire::Launch& launch, uint32_t ring_set,
              std::function<void()> done) override {
    keep_rows(launch, ring_set, std::move(done));
  }
  void tidy(const launch::wire::Launch&, std::optional<uint32_t>) override { has_exited_ = true; }
  void say(const std::string& text) override;
  std::string complaint() override { return {}; }

  const std::string name;
  const std::optional<uint32_t> ring_host;
  uint32_t rack = 0;
  Machine* supervisor = nullptr;
  launch::wire::Memory memory;
  Time cut_until{};
  Time rings_appear_at{};
  bool destroyed = false;
  bool has_kept_rows = false;
  std::vector<std::pair<Time, std::string>> said;  // To the user.

 private:
  struct Role {
    Machine* machine = nullptr;
    launch::Duty duty;
    bool running = false;
  };

  std::unique_ptr<net::Node> start_role(Machine& machine, const launch::Duty& duty);
  void stop(Role& role);

  Job& job_;
  net::Cluster cluster_;
  std::map<net::Address, Role> roles_;
  uint32_t ports_ = 0;
  std::optional<Time> copying_since_;
  bool has_exited_ = false;
};

class Job {
 public:
  Job(World& world, const Scenario& scenario, uint32_t spare_hosts, const JobShape& shape = {});

  // Null while it is dead.
  launch::Coordinator* coordinator() const;
  // All that the living hosts know together. Empty until the launch is assigned.
  std::optional<launch::wire::Assignment> assignment() const;
  // Whether each place is on a living host, no two stores share one needlessly, and each store has
  // all that was saved some time ago.
  bool is_repaired() const;
  std::vector<const MemoryDisk*> living_disks() const;
  // Of those on the disks of living hosts. One that has an end counts as the longest.
  std::string longest_log() const;
  void publish(const net::Cluster& cluster);

  World& world;
  const Scenario& scenario;
  Application application;
  History history;
  std::deque<JobHost> hosts;
  JobHost head;
  std::map<const Machine*, JobHost*> host_of;
  std::vector<MemoryDisk*> disks;
  std::map<net::Address, int> starts;  // Of each role.

  std::vector<launch::wire::LaunchNote> notes;  // The coordinator's.
  std::optional<launch::wire::Assignment> first_assignment;
  launch::wire::Outcome outcome;  // What each writer of the trace finds.
  std::optional<Time> written_at;
  bool abandoned = false;  // When the trace was written.

 private:
  net::Cluster published_;
  Machine* reader_ = nullptr;
};

}  // namespace laggard::sim
