// How far one process's total time in each name may be off, since samples divided it. It goes by
// the process's own samples alone, because those of its peers only stand in for them. Plain
// arithmetic.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <unordered_map>

#include "paths/evidence.h"

namespace laggard::paths {

// Each function's time, as a plain count of one process's samples and peeks gives it.
class SampledTime {
 public:
  // With several threads, a function's time lies between the main thread's and that of all.
  struct Bounds {
    double least_ns = 0;
    double most_ns = 0;
  };

  using Meters = std::bitset<kMaxMeters + 1>;  // The last stands for one unknown.

  // The samples of `ns` of work in that meter.
  void add(const Evidence& evidence, double ns, uint16_t meter = kUnknownMeter);
  // How much of those meters' time no sample or peek stands for. Empty if none has been added.
  std::optional<double> unseen_ns(const Meters& meters) const;
  // Of that count, where chance decides which function a sample or a peek meets.
  double variance(Name* name) const;
  const std::unordered_map<Name*, Bounds>& by_name() const { return by_name_; }
  // Since the last peek. The next ones will stand for it.
  double unplaced_sleep_ns() const { return unplaced_sleep_ns_; }
  // Where most of the sleep moved to or from a function, the peeks do not show just when.
  double moved_sleep_ns(Name* name) const;

 private:
  void note_moves(ByName shares);

  std::unordered_map<Name*, Bounds> by_name_;
  std::map<size_t, double> unseen_ns_;  // Chance can make one negative.
  ByName variances_;
  // The same of the peeks, which matters only once they have found several places.
  ByName sleep_variances_;
  double unplaced_sleep_ns_ = 0;
  ByName sleep_shares_;  // By the latest peeks.
  ByName moved_sleep_ns_;
};

// The shares of `split` in the terms of SampledTime.
ByName shares_by_function(const Split& split, Names& names);

// Time that has been divided in one of several ways.
struct Booking {  // NOLINT(bugprone-exception-escape): moving a flat_map cannot throw.
  double ns = 0;
  boost::container::flat_map<Name*, std::pair<double, double>> shares{};  // The least and the most.

  void allow(const ByName& way);
};

class Uncertainty {
 public:
  // Time whose samples were rarer than this had none for the rest, as before the first look.
  void set_longest_period(double ns) { longest_period_ns_ = ns; }
  // `ns` of a meter's time had that many samples and went by `split`. The share `unexplained` of it
  // may have been that of any name which the meter has at any time.
  void add(uint16_t meter, const Split& split, double ns, double samples, double unexplained,
           Names& names);
  // What has gone into rows. Unlike the above, this takes each moment once.
  void add_booked(const Booking& booking);
  // The same time by its spell's last split, which rows go by if they are held up or sent again.
  void add_late(const Split& split, double ns, Names& names);
  // Time that passed while no agent watched, which may be that of any function.
  void add_unwatched(double ns) { unwatched_ns_ += ns; }
  // For time whose bounds are known.
  void add_range(Name& name, double ns);

  // Tells `names` the error of each.
  void report(Names& names, const SampledTime& sampled) const;

 private:
  struct Tally {
    double ns = 0;         // Of all time that the name had a part of.
    double period_ns = 0;  // Times that.
    double variance = 0;
    double range_ns = 0;
    SampledTime::Bounds booked{};
    double late_ns = 0;
    SampledTime::Meters meters;
  };

  std::unordered_map<Name*, Tally> tallies_;
  double longest_period_ns_ = 100e9;
  double unwatched_ns_ = 0;
  bool has_late_ = false;
  std::map<size_t, double> unexplained_ns_;  // By meter.
};

}  // namespace laggard::paths
