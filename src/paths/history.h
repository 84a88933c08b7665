// How one process's time was named at each moment, for as long as its rows may yet be read. It is
// kept in a note, so that they get the same names from any later agent. One thread at a time.
#pragma once

#include <filesystem>

#include "paths/names.h"

namespace laggard::paths {

class History {
 public:
  // How far an agent had got.
  struct Progress {
    struct Meter {
      double ns = 0;  // These two are totals.
      double visits = 0;
      double visit_ns = 0;  // Of the visits that `split` is for.
      SharedSplit split{};
    };

    int64_t looked_ns = 0;
    int64_t credited_ns = 0;
    uint64_t visits_logged = 0;
    std::vector<Meter> meters{};
  };

  // Goes on from the note, if there is one. `names` has the regions of the agent that wrote it.
  History(std::filesystem::path note, Names& names);
  const Progress& inherited() const { return inherited_; }

  // Nobody watched from inherited() until `now_ns`. That time of `meter` gets `split`.
  void bridge(uint16_t meter, SharedSplit split, int64_t now_ns);
  void settle(Naming::Earlier earlier);
  // The visit that went on has ended in this meter.
  void learn_meter(uint16_t meter);
  void forget_before(int64_t at_ns);
  std::shared_ptr<const std::vector<Naming::Earlier>> with(
      const std::vector<Naming::Earlier>& unsettled) const;

  // A long history is not written at each call, unless it `is_last`.
  void save(const Naming& naming, const Progress& progress, bool is_last);

 private:
  void add(Naming::Earlier earlier, std::vector<Naming::Earlier>& all) const;

  const std::filesystem::path note_;
  Progress inherited_;
  int64_t bridged_ns_ = 0;
  std::vector<Naming::Earlier> settled_;  // In the order of their ends.
  int64_t saved_ns_ = 0;
};

}  // namespace laggard::paths
