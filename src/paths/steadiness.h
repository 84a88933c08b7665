// Tells whether a process's meters have gone on as they did at its last look. It reads far less
// than a look does, which matters since all of that is cold on each beat. One thread at a time.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

namespace laggard::paths {

class Steadiness {
 public:
  struct Totals {
    double ns = 0;
    double visits = 0;
  };
  // What a look has left a meter with. Their numbers are their places.
  struct Expected {
    enum class Kind : uint8_t {
      kWork,         // Its visits should be as long as before.
      kNamedCall,    // Its time is exact, and in its own region.
      kUnnamedCall,  // It would get a region if it took much time.
      kPoll,         // Each may hide a loss of the core, or a rest.
    };
    Kind kind;
    uint16_t leader;  // See VisitLog::set_leader.
    double visit_ns;  // Of a leader's work.
    Totals totals;
  };

  // Less than the shortest visit that stands out.
  static constexpr double kMostChangeNs = 40e6;

  void expect(std::vector<Expected> meters) { meters_ = std::move(meters); }
  size_t meters() const { return meters_.size(); }

  // Since the call before, or else the look. `totals_of(meter)` reads one.
  template <typename TotalsOf>
  bool holds(TotalsOf totals_of);

 private:
  std::vector<Expected> meters_;
  std::vector<double> excess_ns_;  // By leader.
};

template <typename TotalsOf>
bool Steadiness::holds(TotalsOf totals_of) {
  using Kind = Expected::Kind;
  excess_ns_.assign(meters_.size(), 0);
  for (size_t number = 0; number < meters_.size(); ++number) {
    Expected& meter = meters_[number];
    if (meter.kind == Kind::kNamedCall) continue;
    const Totals now = totals_of(number);
    const Totals before = std::exchange(meter.totals, now);
    if (meter.kind == Kind::kPoll && now.visits != before.visits) return false;
    excess_ns_[meter.leader] +=
        now.ns - before.ns - (now.visits - before.visits) * meters_[meter.leader].visit_ns;
  }
  return std::ranges::all_of(excess_ns_, [](double ns) { return std::abs(ns) < kMostChangeNs; });
}

}  // namespace laggard::paths
