// The traced program: processes that record rows into rings in memory, and the truth about them.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "recorder/ring.h"
#include "sim/scenario.h"
#include "sim/world.h"

namespace laggard::sim {

inline constexpr std::array<std::string_view, 4> kRegionNames = {"flux", "halo", "ice", "output"};
inline constexpr size_t kWaitRegion = 1;
using Values = std::array<int64_t, kRegionNames.size()>;

struct Process {
  struct Step {
    Values ns{};
    Time ended_at{};
    std::string row;
    bool dropped = false;
  };

  uint32_t host = 0;
  bool started = false;
  ProcessState state = ProcessState::kRunning;
  std::vector<Step> steps;
  uint64_t released = 0;

  uint64_t planned_steps = 0;
  ProcessState fate = ProcessState::kFinished;  // kRunning if it hangs.
  std::vector<size_t> regions;                  // In the order of its table.
  std::array<uint64_t, kRegionNames.size()> first_entered{};
  std::string table;
};

class Application {
 public:
  Application(World& world, const Scenario& scenario);

  std::unique_ptr<RingFinder> rings_of(uint32_t host);
  const std::vector<Process>& processes() const { return processes_; }
  std::vector<Process>& processes() { return processes_; }
  const std::vector<uint32_t>& ranks_on(uint32_t host) const { return ranks_.at(host); }
  // Whether every process has recorded all that it ever will.
  bool stopped() const;
  uint64_t longest_steps() const;
  // The most steps that any ring has ever held or dropped past its released step.
  uint64_t deepest_backlog() const { return deepest_backlog_; }

  static std::string host_name(uint32_t host) { return "host" + std::to_string(host); }
  static int64_t label_of(uint64_t step) { return 1000 + 3 * static_cast<int64_t>(step); }

  // Called whenever an agent frees rows.
  std::function<void(uint64_t step)> on_release;

 private:
  class MemoryRing;
  class Finder;

  void plan_ending();
  void take_step(Process& process);
  bool has_room(const Process& process) const;
  int64_t draw_value(size_t region);

  World& world_;
  const Scenario& scenario_;
  std::vector<Process> processes_;
  std::vector<std::vector<uint32_t>> ranks_;  // By host.
  int64_t scale_ns_;
  int64_t levels_;  // How many different values there are; few make for ties.
  Time wall_clock_ = 1'800'000'000s;
  uint64_t deepest_backlog_ = 0;
};

}  // namespace laggard::sim
