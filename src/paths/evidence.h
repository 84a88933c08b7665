// What samples say of some work, and how far that may be believed. Plain arithmetic.
#pragma once

#include <map>

#include "paths/names.h"

namespace laggard::paths {

// Counts or shares, by name. Null stands for time that nothing explains.
using ByName = std::map<Name*, double>;

// The samples of some visits to one stretch.
struct Evidence {
  ByName running;    // The main thread's, while it had a processor.
  ByName by_caller;  // The same ones again, as "f in g".
  ByName beside;     // Those of the process's other working threads.
  ByName blocked;    // Where the main thread was found asleep. Only their proportions count.
  double threads = 1;
  double expected = 0;  // How many samples the main thread would have had if it never slept.
  double asleep = 0;    // The most of those that the scheduler's counts let it have slept through.
  double visits = 0;    // In a unit that makes visit_ns() right.

  double visit_ns() const { return expected / visits; }
  void add(const Evidence& other, double weight = 1);
  // They add up to 1.
  ByName shares(Names& names) const;
};

// Evidence of which the older half is forgotten again and again.
struct FadingEvidence : Evidence {
  int64_t halved_ns = 0;

  // Returns the share that it kept.
  double fade(int64_t now_ns, int64_t half_life_ns);
};

// How a visit's time divides, as far as that is known.
struct Profile {
  ByName shares;
  double visit_ns = 0;
  double samples = 0;
  double shortfall = 0;  // The share of samples that is missing, but may be so by chance.

  static Profile of(const Evidence& evidence, Names& names);
  double unexplained() const;
};

// The shares of `seen`'s visit by which names differ from `usual`, where that is beyond chance.
ByName departures(const Profile& usual, const Profile& seen);

// The share of `seen`'s visit that is new since `usual`, and that neither `departed` nor more of
// the same could be shown to hold.
double unproven_share(const Profile& usual, const Profile& seen, const ByName& departed);

// `usual`, changed by what has `departed`. An unproven share is left unexplained.
Profile refine(const Profile& usual, const Profile& seen, const ByName& departed);

}  // namespace laggard::paths
