// Reads a process's log of visits, which tells in which meter any recent moment lay. One thread at
// a time.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "paths/layout.h"
#include "paths/naming.h"
#include "recorder/library/clock.h"

namespace laggard::paths {

// A visit, or part of one, on CLOCK_MONOTONIC.
struct Span {
  uint16_t meter;
  int64_t begin_ns;
  int64_t end_ns;

  double ns() const { return static_cast<double>(end_ns - begin_ns); }
};

// Time amid a spin that has been booked as work.
struct Pause {
  uint16_t call_meter = 0;
  std::optional<uint16_t> work_meter{};  // None in a region of the program's own.
  int64_t begin_ns = 0;
  int64_t end_ns = 0;
  bool is_undecided = false;  // See LostCores.
};

class VisitLog {
 public:
  // The process goes on writing over the oldest visits while they are read.
  static constexpr uint64_t kSafeVisits = kVisits * 7 / 8;

  explicit VisitLog(const PathFile& file);

  // Notes the time and how far the log has got. All else answers for that moment.
  void refresh();
  int64_t now_ns() const { return now_.ns; }
  int64_t now_ticks() const { return now_.ticks; }
  double ns_a_tick() const { return ns_a_tick_; }
  uint64_t count() const { return count_; }
  // Whether what the process does now began so long ago. It needs no refresh().
  bool may_have_lasted(double ns) const {
    return (static_cast<double>(clock_.ticks()) - static_cast<double>(file_.now.since_ticks)) *
               ns_a_tick_ >=
           ns;
  }

  // Several meters can time one stretch. The log then tells of the first of them alone.
  void set_leader(uint16_t meter, uint16_t leader) { leaders_[meter] = leader; }
  uint16_t leader_of(uint64_t meter) const { return leaders_[meter % kMaxMeters]; }

  // The work or call that is under way. For work, the meter is the process's guess.
  Span present() const { return {leader_of(present_.meter), present_.begin_ns, present_.end_ns}; }
  const Purpose& purpose() const { return purpose_; }
  // A rest after a poll that may yet prove to be a nap, or to be none. Its `meter` is a region of
  // the ring. The second says whether it is a nap if it ends now.
  const std::optional<Span>& open_rest() const { return open_rest_; }
  bool is_rest_usual() const { return is_rest_usual_; }
  // The logged visit that holds the moment. There is none in calls, or in the shortest work.
  std::optional<Span> visit_at(int64_t at_ns) const;
  // Those of some meters, from number `first` on, that are still there.
  std::vector<Span> visits_from(uint64_t first, const std::bitset<kMaxMeters>& meters) const;
  std::vector<Pause> pauses_from(uint64_t first, const std::bitset<kMaxMeters>& call_meters) const;
  // The time from which they are all there.
  int64_t whole_since_ns(uint64_t first) const;
  // Those from number `next` on that are still there. Moves `next` on.
  std::vector<StandIn> stand_ins_from(uint64_t& next) const;

 private:
  int64_t ns_at(int64_t ticks) const;
  uint64_t oldest() const;
  Span visit(uint64_t number) const;

  const PathFile& file_;
  const Clock clock_;
  Clock::Reading now_;
  Clock::Reading rate_from_;
  double ns_a_tick_;
  uint64_t count_ = 0;
  Span present_{};
  std::optional<Span> open_rest_;
  bool is_rest_usual_ = false;
  std::array<uint16_t, kMaxMeters> leaders_{};
  Purpose purpose_;
};

}  // namespace laggard::paths
