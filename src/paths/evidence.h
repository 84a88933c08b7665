// What samples say of some work, and how far that may be believed. Plain arithmetic.
#pragma once

#include <boost/container/flat_map.hpp>

#include "paths/names.h"

namespace laggard::paths {

// Counts or shares, by name. Null stands for time that nothing explains.

inline ByName all_in(Name* name, double value = 1) {
  ByName values;
  values[name] = value;
  return values;
}

inline double value_of(const ByName& values, Name* name) {
  const auto found = values.find(name);
  return found == values.end() ? 0 : found->second;
}

// Visits that differ by less than this share are alike.
inline constexpr double kAlike = 0.05;
// Fewer samples than this name nothing.
inline constexpr double kFewestSamples = 3;

// Where the main thread ran at one moment.
struct Seen {
  int64_t at_ns;
  Name* name;
};

// The samples of some visits to one stretch.
struct Evidence {       // NOLINT(bugprone-exception-escape): moving a flat_map cannot throw.
  double expected = 0;  // How many the main thread would have had if it never slept.
  double asleep = 0;    // How many the process slept through meanwhile, here or elsewhere.
  double visits = 0;    // In a unit that makes visit_ns() right.
  double paced = 0;     // The same, each counted by how slow the process's other stretches were.
  double pooled = 0;    // What `expected` counts for in the host's pool.
  double threads = 1;
  // How many of `expected` were sure to come, since their visits lasted for whole periods.
  double certain = 0;
  // So many more are left out of all this, since it was waiting for another thread's MPI call.
  double behind = 0;
  // So many of `beside` came while the rest of the team could not have run, had it had work.
  double held = 0;
  int64_t faded_ns = 0;
  ByName running{};  // The main thread's, while it had a processor.
  ByName beside{};   // Those of the process's other working threads.
  ByName blocked{};  // Where the main thread was found asleep. Only their proportions count.
  ByName checked{};  // The same, by rare peeks. They only show whether `blocked` still holds.

  double visit_ns() const { return expected / visits; }
  double slept() const;  // The samples that sleep has kept from coming.
  double behind_ns() const { return behind > 0 ? behind / visits : 0; }  // For each visit.
  // Whether far more samples are lacking than sleep or chance explains. If the thread is known to
  // work in the kernel, the question is only where, and a likely lack is enough.
  bool has_run_unseen(bool works_in_kernel) const;
  // The share of `behind` for which samples are indeed lacking.
  double lacking_of_behind() const;
  // Whether its other threads surely divide their time in another way than those of `team`.
  bool has_other_team_than(const Evidence& team) const;
  void add(const Evidence& other, double weight = 1);
  void scale(double weight);
  // Forgets half in each half-life.
  void fade(int64_t now_ns, int64_t half_life_ns);
};

// Samples that keep step with a program see only some of each visit. From where in their visits
// they came, from 0 to 1, this says what each is worth. None can come in the `share_asleep`.
double worth_of_phases(std::vector<double> phases, double share_asleep);

// The shares of some time that more samples would help with.
struct Doubt {
  double unnamed = 0;      // A small function may have grown by so much.
  double error = 0;        // Known names may be off by so much.
  double unexplained = 0;  // This much has been left with the function around it.
};

// How a visit's time divides, as far as that is known.
struct Profile {  // NOLINT(bugprone-exception-escape): moving a flat_map cannot throw.
  ByName shares = all_in(nullptr);  // They add up to 1.
  double samples = 0;
  double visit_ns = 0;
  double paced_ns = 0;
  double asleep_ns = 0;  // For each visit.
  double in_usual = 0;   // The share of the usual profile's samples that are these same ones.
  Doubt doubt{};

  double share_asleep() const;
  // For such visits of a process whose sleep was not counted: what they surely took beyond the
  // usual time awake.
  double most_asleep_ns(double ns, double visits) const;

  // Sleep that has not been seen yet lies where `usual` has it, unless it is far more.
  static Profile of(const Evidence& evidence, const Profile* usual = nullptr);
  // With nothing to compare it with, too few samples leave it all unexplained.
  static Profile alone(const Evidence& evidence);
};

// What sets some visits apart from the usual ones.
struct Verdict {
  ByName changes{};  // As shares of a visit. With none, the visits hold more or less of the same.
  Doubt doubt{};
};

// `lasted_ns` is the time of all the visits that were `seen`.
Verdict judge(const Profile& usual, const Profile& seen, double lasted_ns);
// Whether those changes all have names, and the samples that were `seen` allow them.
bool may_hold(const ByName& changes, const Profile& usual, const Profile& seen);
// `usual`, with those changes and the length of `seen`.
Profile changed(const Profile& usual, const Profile& seen, const ByName& changes);

// Turns the main thread's shares into those of all threads, by the samples of such visits. A team
// that was mostly held up has no idle part.
void count_idle_threads(ByName& shares, const Evidence& team, Names& names);

// Of the checks in `later`, the share that found the thread asleep where it is not known to sleep.
double share_of_moved_sleep(const Profile& usual, const Evidence& so_far, const Evidence& later);

}  // namespace laggard::paths
