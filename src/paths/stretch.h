// What is known of one stretch of work: by all of a host's processes together, and by each. Peers'
// samples give what they have in common, so a process needs its own only where it departs. One
// thread at a time.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>

#include "paths/evidence.h"
#include "paths/visit_log.h"

namespace laggard::paths {

// An estimate gains from later samples for this long. Rows wait for no longer.
inline constexpr int64_t kSettlingNs = 3'500'000'000;

// Fewer samples than this cannot show that visits of the usual length hold other work.
inline constexpr size_t kTellingSamples = 12;

struct Estimate {
  ByName shares;
  double doubt = 0;  // The share that more samples of this process would explain.
};

// The host's part.
struct Stretch {
  // Visits of one length that stand out from the others, such as those that write a checkpoint.
  struct LongVisits {
    FadingEvidence evidence;
    int count = 0;
  };

  FadingEvidence common;
  // The latest of the processes whose visits are shorter than the common ones, and longer.
  FadingEvidence below;
  FadingEvidence above;
  std::map<int, LongVisits> long_visits;

  void add_long_visit(const Span& visit, const Evidence& evidence);
  Estimate estimate_long_visit(const Span& visit, const Evidence& evidence, Names& names) const;
};

// By the paths at their ends.
using Stretches = std::map<uint64_t, Stretch>;

// For the agent that follows this one.
std::string save_stretches(const Stretches& stretches);
Stretches load_stretches(const std::string& bytes, Names& names);

// One process's part. Its time is cut into *spells*, in each of which visits are about equally
// long.
class OwnStretch {
 public:
  struct Spell {
    int64_t begin_ns = 0;
    FadingEvidence evidence{};
    double ns = 0;
    double visits = 0;
    double thin_samples = 0;  // How many it would have had in no doubt.
  };

  explicit OwnStretch(int64_t begin_ns = 0) { begin_spell(begin_ns); }

  // How much longer than in the spell so far such visits took. All of it, if that has had none.
  double excess_ns(double ns, double visits) const;
  // Whether that is `least_ns` or more either way, and makes them unlike the spell's.
  bool differ(double ns, double visits, double least_ns) const;
  // The first of the latest visits from which on they differ, and beyond chance.
  std::optional<size_t> find_change(std::span<const Span> visits, double least_ns) const;

  // Whether these samples cannot be of the spell's work, however long the visits were.
  bool does_other_work(const Evidence& evidence, Names& names) const;

  void begin_spell(int64_t at_ns);

  void add(Stretch& stretch, const Spell& more, int64_t now_ns);

  // The present one is last. Those before it have not yet settled.
  const std::deque<Spell>& spells() const { return spells_; }
  Estimate estimate(const Stretch& stretch, const Spell& spell, Names& names) const;

 private:
  FadingEvidence past_;  // Of the spells that have settled.
  std::deque<Spell> spells_;
};

}  // namespace laggard::paths
