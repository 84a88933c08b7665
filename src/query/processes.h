// What a run's manifests say of its processes: hosts, groups, threads, and how they ended. Const
// methods may run on several threads at once. Copies are independent, and share what is large.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "format/alerts.h"
#include "model/endings.h"
#include "model/process_facts.h"
#include "query/groupings.h"
#include "query/presence.h"

namespace laggard::query {

// Which host each rank ran on. Empty until a window is saved, and if the run knew no hosts.
struct Hosts {
  std::vector<std::string> names;
  std::vector<uint32_t> of_rank;  // Places in `names`.

  // Empty if unknown.
  std::string_view name_of(uint32_t rank) const;
  std::vector<RankRange> ranks_on(std::string_view host) const;
};

class Processes {
 public:
  explicit Processes(uint32_t ranks = 0);

  // Takes any record after the header. `saved_ns` is the length of the steps that it saves, if
  // any, and at least 1 for each. Throws Error if it does not fit the run.
  void take(const format::Manifest& manifest, uint32_t version, double saved_ns);
  // After the end. The last leaves may never have heard where a rank died, which its death tells.
  void place_the_dead(std::span<const Region> regions);
  // Neither those nor the whereabouts of older traces say which places samples have named.
  void mark_sampled_places(std::span<const Region> regions);

  const Hosts& hosts() const { return *hosts_; }
  const Groups& groups() const { return groupings_.chosen(); }
  uint32_t groups_digest() const { return groupings_.digest(); }
  const Presence& presence() const { return presence_; }
  const Endings& endings() const { return *endings_; }
  // Lost steps in which ranks may have left, with no later word of it.
  const std::vector<StepRange>& forgotten() const { return forgotten_; }
  const std::vector<Whereabouts>& whereabouts() const { return whereabouts_; }
  const std::vector<Whereabouts>& at_last_block() const { return at_last_block_; }
  // Running ranks' time since the last saved step, as noted during a hang. It is in no window.
  const std::vector<Tail>& hang_note() const { return hang_note_; }
  const format::Alerts& alerts() const { return alerts_; }

 private:
  void take_hosts(const std::string& placement);
  void take_departures(const format::Manifest& manifest);
  void recall_departures(const format::Manifest& manifest, uint32_t version);
  void take_endings(const format::Endings& endings);

  uint32_t ranks_;
  std::shared_ptr<const Hosts> hosts_ = std::make_shared<Hosts>();
  Groupings groupings_;
  StepRange out_of_reach_{};  // The latest such steps.
  uint64_t next_step_ = 0;
  Presence presence_;
  std::vector<Departure> at_next_step_;  // They count once the trace has a step without them.
  std::shared_ptr<const Endings> endings_ = std::make_shared<Endings>();
  uint32_t clock_error_ms_ = 0;  // For which their deaths allow.
  std::vector<StepRange> forgotten_;
  std::vector<Tail> hang_note_;
  format::Alerts alerts_;
  std::vector<Whereabouts> at_last_block_;
  std::vector<Whereabouts> whereabouts_;
};

bool is_sampled_work(std::string_view name, std::span<const Region> regions);

}  // namespace laggard::query
