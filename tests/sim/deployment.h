// The production stores, aggregators and agents on simulated machines, with their clients.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "net/cluster.h"
#include "sim/application.h"
#include "sim/history.h"
#include "store/store.h"
#include "tree/wire/tree.pb.h"

namespace laggard::sim {

// Catching up is slow here, because records travel in tiny pieces.
inline constexpr Time kTimeToFinish = 60s;

struct Deployment {
  Deployment(World& world, const Scenario& scenario);

  // Puts a store with an empty disk at a new address. The old one is left as it is.
  void replace_store(uint32_t index);
  // The host of that name has been up since `booted_at`, and starts an agent that finds no ring.
  void start_agent_without_rings(uint32_t host, Time booted_at);
  // As the operator does, until the run's end.
  void declare_gone(uint32_t host, std::optional<Time> ago);
  void start_asking(const tree::wire::Ask& ask);
  // Waits for the application and then for the run's end, which it asks for if a user would have
  // to. Throws Violation if either does not come. Returns the trace.
  std::string finish_run() { return finish_run(world.now()); }
  // The same, with deadlines that count from an earlier moment.
  std::string finish_run(Time healed_at);
  // The trace that salvage would make now.
  std::string salvage() const;
  store::Store* store(uint32_t index) const;
  Machine* root() const;
  // Whether the store serves, and its disk holds all that it should, undamaged.
  bool is_sound(uint32_t index);

  World& world;
  const Scenario& scenario;
  net::Cluster cluster;
  Application application;
  History run_history;
  History rival_history;
  bool rivals_active = true;

  std::array<Machine*, store::kStores> stores{};
  std::vector<Machine*> aggregators;
  std::vector<Machine*> agents;  // By host.

  // The one store whose disk has lost something and is not yet whole again.
  std::optional<uint32_t> wounded;

 private:
  void let_go(uint32_t host);
  void lose(uint32_t host);
  void remove_host(uint32_t host);
  void await_sealing(uint32_t host, uint64_t life, Time awake_for, uint64_t segment_messages);
  void ask_to_stop(uint32_t host, uint64_t asked_life);
  void overhear(const store::Ask& ask);
  Machine& add_store(uint32_t index, const net::Address& address, bool replace);
  std::vector<const MemoryDisk*> sound_disks() const;
};

}  // namespace laggard::sim
