// Follows the meters of one process from look to look, cuts their time into spells, and credits
// each sample to the spell in which it fell. One thread at a time.
#pragma once

#include <algorithm>
#include <deque>

#include "paths/history.h"
#include "paths/idleness.h"
#include "paths/sample_collector.h"
#include "paths/stretch.h"
#include "paths/uncertainty.h"

namespace laggard::paths {

class WorkProfile {
 public:
  struct Use {
    Purpose purpose;
    double read_ns = 0;  // These two are the meter's totals.
    double read_visits = 0;
    // The rest holds what the meters that follow it have had, and nothing while it follows one.
    double ns = read_ns;
    double visits = read_visits;
    double recent_ns = 0;  // Since the look before, but for long visits.
    double recent_visits = 0;
    Stretch* stretch = nullptr;
    Spell present{};
    Spell past{};
    LongVisits long_visits{};
    Evidence early{};  // The samples of a usual visit that were taken while it went on.
    double early_behind_ns = 0;

    bool is_call() const { return purpose.is_call(); }
  };

  // It goes on from where an earlier agent had got.
  WorkProfile(const PathFile& file, const VisitLog& log, SampleCollector& collector,
              const Idleness& idleness, const History::Progress& inherited);

  // Call these three at each look, and after the first give each use its stretch, and the log its
  // leaders. The second says whether all is as it was, give or take `least_ns`. `weight` is the
  // period of the samples over that of thin sampling.
  void find_meters();
  bool read_meters(double least_ns);
  // `open` is the stretch of the work that is under way, as far as that is known before its end.
  void credit_samples(double weight, Stretch& open);

  // Ends all spells at the look before, and leaves them their stretches.
  void note_replaced_code();

  std::vector<Use>& uses() { return uses_; }
  const std::vector<Use>& uses() const { return uses_; }
  // Spells that have ended but not settled, and a long visit that goes on.
  std::deque<Spell>& unsettled() { return unsettled_; }
  // Whether none of those is a visit, whose names may yet change much.
  bool unsettled_are_spells() const {
    return std::ranges::none_of(unsettled_, &Spell::is_one_visit);
  }
  // Removes those that no more samples will change, and returns them.
  std::vector<Spell> take_settled();
  // Of a long visit that went on at the look before, and has ended.
  std::optional<uint16_t> meter_of_ended_visit() const { return meter_of_ended_; }
  // Whether it has instead proved to be waiting.
  bool was_no_visit() const { return was_no_visit_; }
  int64_t credited_ns() const { return credited_ns_; }
  int64_t credited_before_ns() const { return credited_before_ns_; }  // At the look before.
  // Sleep since the look before that seems to lie in a new place.
  double moved_sleep_ns() const { return moved_sleep_ns_; }
  // How long it has slept in long visits since then.
  double sleep_in_long_ns() const { return sleep_in_long_ * idleness_.asleep_at_work_ns(); }
  const SampledTime& sampled() const { return sampled_; }

 private:
  bool stands_out(const Span& visit) const;
  bool goes_on_in(const Span& visit) const;
  void take_as_usual(const Span& visit);
  double pace_of(const Use& use) const;
  double uncounted_sleep_ns(uint16_t meter, double ns, double visits, const Profile& usual) const;
  void share_among_long(std::span<const Span> logged, double present_ns);
  double queued_in(double ns, double behind_ns, double usual_ns, bool is_long) const;
  Evidence gather(Span span, double ns, double visits, const Stretch& stretch, bool is_long,
                  double behind_ns = 0);
  // What no look before has credited.
  Span new_part_of(Span visit) const;
  void add_long_visit(Span visit, Stretch& stretch, bool goes_on);
  void begin_spell(Use& use, int64_t at_ns);
  // Where this look's usual visits begin to hold other functions. Then `own` has them all.
  std::optional<Span> find_new_work(uint16_t meter, std::vector<Span>& own);
  // Gives that time, in which the present spell began, to neither it nor the one before.
  void leave_unplaced(Use& use, Span change);
  void credit_usual_visits(uint16_t meter, std::span<const Span> logged);

  const PathFile& file_;
  const VisitLog& log_;
  SampleCollector& collector_;
  const Idleness& idleness_;

  SampledTime sampled_;
  std::vector<Use> uses_;
  std::vector<std::pair<double, double>> read_;  // Each one's time and visits, as of the log.
  std::deque<Spell> unsettled_;
  bool last_goes_on_ = false;
  double slept_before_ns_ = 0;  // Perhaps in the visit that was under way at the look before.
  int parts_ = 0;               // Of the latest long visit.
  // The first visit that has not been credited, and a time before its beginning.
  uint64_t next_visit_;
  int64_t credited_ns_;
  int64_t credited_before_ns_ = 0;
  // These are of the present look.
  std::bitset<kMaxMeters> changed_;  // The meters whose visits are worth reading.
  std::optional<uint16_t> meter_of_ended_;
  bool was_no_visit_ = false;
  double least_ns_ = 0;
  double weight_ = 1;
  double moved_sleep_ns_ = 0;
  double long_asleep_ = 0;  // These two are shares of the long visits' time.
  double long_queued_ = 0;
  double sleep_in_long_ = 0;  // Their share of all sleep.
  double worked_ns_ = 0;
  double usual_ns_ = 0;  // What that work takes the host's processes.
};

}  // namespace laggard::paths
