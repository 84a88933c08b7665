// Decides when the root stops waiting for rows: which steps become gaps, and when a run whose last
// hosts are silent is over. One thread.
#pragma once

#include <optional>

#include "tree/root/standing.h"
#include "tree/run_settings.h"

namespace laggard::tree {

inline constexpr int64_t kHearsRunning = -1;

class Patience {
 public:
  Patience(const RunSettings& settings, net::Time now)
      : deadline_(std::chrono::seconds(settings.deadline_seconds)),
        waits_while_rings_last_(settings.waits_while_rings_last),
        moved_at_(now),
        heard_holders_at_(now),
        active_at_(now) {}

  // Before `progress` is taken into the standing. It `moves_on` if a further step is whole.
  void observe(const Standing& before, const wire::Progress& progress, bool moves_on,
               net::Time now);
  // Nodes have moved, so rows may be late through no fault of their own.
  void restart(net::Time now) { moved_at_ = restarted_at_ = now; }
  // The last rows had been given up, and a new schedule asks for all again. The silent ranks have
  // had their time, and the others need only send theirs once more.
  void restart_after_giving_up(net::Time now);
  // No row could have come until now, though no node has moved.
  void excuse_until(net::Time now) { moved_at_ = now; }
  // A block took so long to save. Agents get no credit meanwhile, so their rows are not late.
  void discount_block(net::Time took, net::Time now) {
    moved_at_ = std::min(moved_at_ + took, now);
    block_done_at_ = now;
  }
  void end_run(net::Time now) { told_to_end_at_ = told_to_end_at_.value_or(now); }
  // For a new root: all but so many ranks had ended while the others still saved steps.
  void resume_running(uint32_t ranks) { fewest_running_ = ranks; }
  // Its predecessor probably heard running ranks until then, which is `ns` on the run's clock.
  void resume_hearing(net::Time at, int64_t ns) {
    heard_running_at_ = at;
    heard_running_ns_ = ns;
  }

  // When rows last came, or could not.
  net::Time moved_at() const { return moved_at_; }
  net::Time restarted_at() const { return restarted_at_; }
  // As in the heartbeat.
  int64_t last_running_ns(const wire::Progress& progress) const {
    if (progress.active() > 0) return kHearsRunning;
    return seems_over(progress) ? heard_running_ns_ : 0;
  }
  net::Time active_at() const { return active_at_; }
  bool is_told_to_end() const { return told_to_end_at_.has_value(); }
  bool was_told_to_end_by(net::Time time) const {
    return told_to_end_at_ && *told_to_end_at_ <= time;
  }

  // The end of the steps that may wait no longer for their missing rows. A gap that goes on is
  // given up in parts that double, up to `block_steps`, since each record takes from the budget.
  uint64_t overdue_end(const Standing& at, uint64_t block_steps, net::Time now) const;
  // Whether no step will be recorded beyond those that the root has heard of.
  bool run_is_over(const Standing& at, net::Time now) const;
  bool gave_up_on_last_rows(const wire::Progress& progress, net::Time now) const;

 private:
  net::Time date_of_ending(const wire::Progress& before, const wire::Progress& progress,
                           net::Time now) const;
  bool last_heard_have_ended() const;
  bool seems_over(const wire::Progress& progress) const;
  uint64_t past_deadline_end(const Standing& at, uint64_t block_steps, net::Time now) const;

  net::Time deadline_;
  bool waits_while_rings_last_;

  net::Time moved_at_;
  net::Time block_done_at_ = net::kAtOnce;
  net::Time restarted_at_ = net::kAtOnce;
  net::Time heard_holders_at_;  // When no silent rank last held the next step up.
  net::Time active_at_;         // When a running rank was last in touch, or none had ended.
  uint32_t fewest_running_ = UINT32_MAX;
  net::Time rank_ended_at_ = net::kAtOnce;
  net::Time heard_running_at_{};
  int64_t heard_running_ns_ = 0;  // When that word was sent.
  std::optional<net::Time> told_to_end_at_;
  std::optional<net::Time> gave_up_at_;
};

}  // namespace laggard::tree
