// What is known of one stretch of work: by all of a host's processes together, and by each. Peers'
// samples give what they have in common, so a process needs its own only where it departs. One
// thread at a time.
#pragma once

#include <map>
#include <span>
#include <string>

#include "paths/evidence.h"
#include "paths/naming.h"
#include "paths/visit_log.h"

namespace laggard::paths {

inline constexpr int64_t kHalfLifeNs = 120'000'000'000;

// Even a visit that does nothing but wait for another thread keeps this share as its work.
inline constexpr double kLeastWork = 0.001;

struct Stretch;

// The samples of one process's long visits to a stretch, by their pools.
using LongVisits = std::map<int, Evidence>;

// One process's time in a stretch, in which visits are about equally long. A visit that takes far
// longer than the others is a spell by itself.
struct Spell {  // NOLINT(bugprone-exception-escape): moving a flat_map cannot throw.
  Span span{};
  double ns = 0;
  double visits = 0;
  Evidence evidence{};
  bool is_one_visit = false;
  bool is_unfinished = false;  // Part of a visit whose end, and so whose stretch, had yet to come.
  // Its stretch, if that is not its meter's: it is unfinished, or its code has been replaced.
  Stretch* stretch = nullptr;
  SharedSplit split{};  // As it was last named, like the next.
  double unexplained = 0;
  bool is_unplaced =
      false;             // It lies between the last sample of one work and the first of the next.
  ByName forerunners{};  // The samples of the spell before, if only the visits' length changed.
  std::vector<Seen> strangers{};  // Its latest samples, as far as none before had their names.
  int64_t known_until_ns = span.begin_ns;  // The sample before those.
  // The most that its usual visits slept. The evidence has that only for the time with samples.
  double asleep_ns = 0;

  // The share of `ns` that was waiting for another thread's MPI call.
  double share_behind() const;
  // How much longer than this spell's such visits took. All of it, if this has had none.
  double excess_ns(double more_ns, double more_visits) const;
  // Whether that is `least_ns` or more either way, and makes them unlike this spell's.
  bool differs(double more_ns, double more_visits, double least_ns) const;
  // The first of the later visits from which on they differ, and beyond chance.
  std::optional<size_t> find_change(std::span<const Span> later, double least_ns) const;
  // Adds it to its process's others, if it is a long visit that has ended.
  void add_to(LongVisits& others, int64_t now_ns) const;
  // Whether those samples cannot be of this spell's work, however long the visits were.
  bool is_other_work(const Evidence& later) const;
  // Whether the later samples end in functions that this spell has not had, with too many for
  // chance. Then this is the time in which they began: from the last sample of an old function to
  // the first of a new one. Otherwise they are kept as its `strangers`.
  std::optional<Span> find_new_work(std::span<const Seen> later);
  // The spell before has ended only because the visits' length changed.
  void carry_on_from(const Spell& before);
  // Keeps this spell as the most common kind of those that have ended.
  void remember(const Spell& ended, int64_t now_ns);
};

// The host's part. A call has one too, for its name alone.
struct Stretch {
  // All processes go by `usual`, which changes for all at once, and seldom.
  int version = 0;
  Name* name = nullptr;   // The call's, or that of the function in which the stretch ends.
  Name* outer = nullptr;  // That of one which surely holds all of it.
  double named_ns = 0;
  SharedSplit split{};  // Of `usual`. Null until a process has made it.
  Profile usual{};
  // Under 0 are all usual visits, and from 2 on the long ones, by their length. 1 and -1 have the
  // best sampled of the spells that are slower or faster than usual just now. 2 also has
  // unfinished visits, in the stretches that lead from a path to nowhere yet.
  std::map<int, Evidence> pools{};
  int64_t born_ns = INT64_MAX;
  double news = 0;  // Samples that `usual` lacks.

  // `spell` has just grown by `more`. `weight` makes up for close sampling.
  void add(Spell& spell, const Evidence& more, double weight, int64_t now_ns);
  // Renews `usual` if it lacks that share of the samples.
  void renew(double least_news);
  // `past` holds the process's spells before. The doubt is its own, without that of `usual`.
  Profile estimate(const Evidence& past, const Spell& spell, Names& names,
                   const LongVisits& long_visits = {}) const;
};

// By the paths at their ends.
using Stretches = std::map<uint64_t, Stretch>;

// For the agent that follows this one.
std::string save_stretches(const Stretches& stretches);
Stretches load_stretches(const std::string& bytes, Names& names);

}  // namespace laggard::paths
