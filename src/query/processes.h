// What a run's manifests say of its processes: hosts, groups, threads, and how they ended. Const
// methods may run on several threads at once. Copies are independent, and share what is large.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "format/trace.pb.h"
#include "model/process_facts.h"
#include "query/groups.h"
#include "query/presence.h"

namespace laggard::query {

// Which host each rank ran on. Empty until a window is saved, and if the run knew no hosts.
struct Hosts {
  std::vector<std::string> names;
  std::vector<uint32_t> of_rank;  // Places in `names`.

  // Empty if unknown.
  std::string_view name_of(uint32_t rank) const;
};

class Processes {
 public:
  explicit Processes(uint32_t ranks = 0);

  // Takes any record after the header. `saved_ns` is the length of the steps that it saves, if
  // any, and at least 1 for each. Throws Error if it does not fit the run.
  void take(const format::Manifest& manifest, double saved_ns);

  const Hosts& hosts() const { return *hosts_; }
  const Groups& groups() const { return *groups_; }
  uint32_t groups_digest() const { return groups_digest_; }
  const Presence& presence() const { return presence_; }
  // Lost steps in which ranks may have left, with no later word of it.
  const std::vector<StepRange>& forgotten() const { return forgotten_; }
  const std::vector<Whereabouts>& whereabouts() const { return whereabouts_; }
  const std::vector<Whereabouts>& at_last_block() const { return at_last_block_; }

 private:
  struct Grouping {
    std::shared_ptr<const Groups> groups;  // Null if the record that named them is lost.
    double held_ns = 0;
  };

  void take_departures(const format::Block& block);
  void recall_departures(const format::Manifest& manifest);
  void take_groups(const format::Manifest& manifest, double saved_ns);

  uint32_t ranks_;
  std::shared_ptr<const Hosts> hosts_ = std::make_shared<Hosts>();
  std::map<uint32_t, Grouping> groupings_;  // By their digests.
  double longest_held_ns_ = 0;
  std::shared_ptr<const Groups> groups_;
  uint32_t groups_digest_ = 0;
  StepRange out_of_reach_{};  // The latest such steps.
  uint64_t next_step_ = 0;
  Presence presence_;
  std::vector<StepRange> forgotten_;
  std::vector<Whereabouts> at_last_block_;
  std::vector<Whereabouts> whereabouts_;
};

}  // namespace laggard::query
