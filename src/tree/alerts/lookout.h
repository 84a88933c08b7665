// Raises a job's alerts from the symptoms that reach the root, and ends them. Every aggregator has
// one, which inherits what the root's knows. So a new root neither repeats an alert nor has to
// learn the job's habits again, and no alert waits for the stores. One thread.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "format/alerts.h"
#include "tree/alerts/hang_judge.h"

namespace laggard::tree {

class SlowTiles;

class Lookout {
 public:
  explicit Lookout(net::Time patience);

  // With each word of progress at the root. The run's clock shows `unix_ms`.
  void review(const wire::Progress& progress, bool by_clock, net::Time now, int64_t unix_ms);
  void note_pause(net::Time pause, net::Time now);

  // The open ones, and the latest that have ended.
  const format::Alerts& alerts() const { return alerts_; }
  // Whether one was raised or ended here since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  // As a record would have them.
  format::Alerts unsaved() const;
  void note_saved(const format::Alerts& saved);

  // For a heartbeat. Empty if the aggregators have been sent the same of late.
  std::optional<wire::Legacy> legacy(bool has_new_heirs, net::Time now);
  void inherit(const wire::Legacy& legacy);
  void learn(const format::Alerts& alerts);
  Habits& habits() { return hangs_.habits(); }

 private:
  void review_slowdowns(const wire::Progress& progress, bool by_clock, net::Time now,
                        int64_t unix_ms);
  void raise(format::Alert alert, net::Time lasted, int64_t unix_ms);
  void end(format::Alert& alert, int64_t unix_ms);
  void forget_old_alerts();

  HangJudge hangs_;
  std::shared_ptr<SlowTiles> slow_tiles_;
  format::Alerts alerts_;
  std::map<uint32_t, net::Time> recovered_since_;  // By the leader of each open slowdown.
  net::Time hang_lasted_{};  // The longest standstill seen here during the open hang.
  bool has_news_ = false;
  uint64_t legacy_digest_ = 0;
  net::Time legacy_due_at_ = net::kAtOnce;
};

}  // namespace laggard::tree
