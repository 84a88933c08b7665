// What the launch protocol needs of a machine beyond time and the network, so that the same code
// runs on real hosts and in the seeded simulation. No call blocks or throws: those that use a
// shared disk do so on another thread. For the event loop's thread.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "launch/protocol/assignment.h"

namespace laggard::launch {

class Platform {
 public:
  virtual ~Platform() = default;

  // An address at which a role of this host can listen. Empty if there is none to be had.
  virtual net::Address reserve_address() = 0;
  // This host's ring folders, in an order that only grows.
  virtual std::vector<wire::RingSet> look_at_rings() = 0;
  // Puts so many empty ones before those. Only before any is in a launch.
  virtual void skip_ring_sets(uint32_t /*count*/) {}
  // How many more supervisors its launcher has started here, as where a list repeats this host.
  virtual uint32_t idle_tasks() { return 0; }
  // This host's, but loopback's.
  virtual std::vector<std::string> ip_addresses() { return {}; }
  // Those that a host's name stands for. Absent until the name server has answered.
  virtual std::optional<std::vector<std::string>> look_up(const std::string& /*name*/) {
    return std::vector<std::string>();
  }
  // No further ring may join that folder.
  virtual void close_ring_set(uint32_t ring_set) = 0;
  // Keeps these processes of the launch running, and no others.
  virtual void run_roles(const wire::Launch& launch, const std::vector<Duty>& duties) = 0;
  // The launch is finished or shelved, and gives back what it has held. Its addresses may come
  // again.
  virtual void release(const wire::Launch& /*launch*/, std::optional<uint32_t> /*ring_set*/) {}
  virtual void remember(const wire::Memory& memory) = 0;

  // Writes the cluster file, by which readers find the roles.
  virtual void publish(const wire::Launch& launch) = 0;
  // Seals a ring folder in a segment on disk, for `laggard close --rows`.
  virtual void keep_rows(const wire::Launch& launch, uint32_t ring_set,
                         std::function<void()> done) = 0;
  // From the stores if the run has ended, and otherwise from their folders and the kept rows.
  virtual void write_trace(const wire::Launch& launch, std::function<void(wire::Outcome)> done) = 0;
  // The same, but only if the kept rows show that every rank has ended, and make the trace whole.
  // Otherwise it has no outcome, and the host's log says how to complete it.
  virtual void write_whole_trace(const wire::Launch& launch,
                                 std::function<void(std::optional<wire::Outcome>)> done) = 0;
  // Copies what the stores have saved and the hosts have kept so far. Any later trace of the launch
  // takes that file's place.
  virtual void write_interim_trace(const wire::Launch& /*launch*/,
                                   const std::function<void()>& done) {
    done();
  }
  // For a launch that never got roles: keeps the rows, and writes the trace if they are the last.
  virtual void rescue(const wire::Launch& launch, uint32_t ring_set,
                      std::function<void()> done) = 0;
  // Frees what the launch's outcome makes needless.
  virtual void tidy(const wire::Launch& launch, std::optional<uint32_t> ring_set) = 0;

  // A sentence for the user, from the coordinator.
  virtual void say(const std::string& text) = 0;
  // What is wrong on this host, for the coordinator to say. Often empty.
  virtual std::string complaint() = 0;
};

}  // namespace laggard::launch
