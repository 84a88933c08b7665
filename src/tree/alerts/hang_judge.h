// Decides from the stays of a job's ranks whether it hangs, and for whom it waits. A stay in the
// job's routine is soon a hang. One anywhere else may be a checkpoint or a set-up, and gets
// minutes. One thread.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "tree/alerts/habits.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

// For a standstill that may be a checkpoint or a set-up. Those take up to five minutes.
inline constexpr net::Time kLongPatience = std::chrono::minutes(10);

class HangJudge {
 public:
  struct Verdict {
    // All of a new alert but its times.
    std::optional<format::Alert> hang;
    net::Time lasted{};     // Of the standstill, even if that is no hang yet.
    bool moves_on = false;  // All ranks are heard, and they do not stand still.
  };

  explicit HangJudge(net::Time patience) : patience_(patience) {}

  // With each word of progress. A verdict must hold for two of them, a beat apart.
  Verdict review(const wire::Progress& progress, bool by_clock, net::Time now);
  // This process could not run until now, so the whole job may have been suspended.
  void note_long_pause(net::Time now) { awake_since_ = now; }

  Habits& habits() { return habits_; }
  const Habits& habits() const { return habits_; }

 private:
  struct Standstill;

  bool is_excused(const Standstill& standstill, const wire::Progress& progress, net::Time now);
  net::Time patience_with(const Standstill& standstill, bool is_excused) const;
  void learn_from(const Standstill& standstill, net::Time awake_for);

  const net::Time patience_;
  Habits habits_;
  std::map<std::string, wire::Stay> going_on_;  // By region: the stays that may teach a habit.
  std::optional<net::Time> awake_since_;
  std::optional<net::Time> busy_elsewhere_at_;  // A rank made calls outside the routine.
  std::optional<net::Time> mostly_busy_at_;
  std::optional<net::Time> overdue_since_;
  std::optional<net::Time> moving_since_;
};

}  // namespace laggard::tree
