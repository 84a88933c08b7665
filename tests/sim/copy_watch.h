// Checks that no copy of an unsaved row is dropped. It notes which rows each aggregator has ever
// held, and then requires that no step is a gap for lack of rows that one of those could have
// given.
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "sim/deployment.h"

namespace laggard::sim {

class CopyWatch {
 public:
  // It looks at the aggregators and the stores' disks from now on.
  explicit CopyWatch(Deployment& deployment);
  CopyWatch(const CopyWatch&) = delete;
  CopyWatch& operator=(const CopyWatch&) = delete;

  // No fault has hindered a living aggregator since `calm_since`. Throws Violation.
  void check(const std::string& trace, Time calm_since) const;

 private:
  using Holder = std::pair<size_t, uint64_t>;  // A machine and its life.
  struct Copy {
    Schedule cut;
    std::map<uint64_t, Time> held_since;  // By step.
  };

  void look();
  void look_at(const Machine& machine);
  // Whether some holder had all that the rank did from one mark to the other, and had the time to
  // pass that on before `due_at`.
  bool was_to_be_had(uint32_t rank, Mark begin, Mark end, Time calm_since, Time due_at) const;

  Deployment& deployment_;
  std::map<std::tuple<uint32_t, Holder, std::string>, Copy> copies_;  // By rank, holder and cut.
  std::map<Holder, Time> last_seen_;
  std::map<uint64_t, Time> log_reached_;  // When any store's log first had so many bytes.
};

}  // namespace laggard::sim
