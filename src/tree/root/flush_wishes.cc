#include "tree/root/flush_wishes.h"

#include "tree/timing.h"

namespace laggard::tree {

void FlushWishes::ask(uint64_t step, int64_t asked_ns, net::Time now) {
  if (step <= asked_through_ && asked_ns <= asked_ns_) return;
  asked_through_ = std::max(step, asked_through_);
  asked_at_ = now;
  is_refused_ = false;
  asked_ns_ = std::max(asked_ns_, asked_ns);
  insist_on(step);
}

void FlushWishes::observe(const Standing& at, uint64_t block_steps, net::Time now) {
  const wire::Progress& progress = at.progress;
  ask(progress.flush_through(), progress.flush_asked_ns(), now);
  // A wish names the fastest rank's step. To chase that would make a block of each step of the
  // slowest. That ranks have ended is saved only with the step after their last.
  const bool has_backlog = at.whole_end() >= at.settled + block_steps;
  const bool all_are_heard = progress.silent() == 0 && has_reports_since(progress, asked_ns_);
  if (all_are_heard && !has_backlog && now - asked_at_ >= kBeat + kHeartbeat)
    through_ = std::min(through_, at.most_whole + (progress.running() < at.ranks ? 1 : 0));
  // One more block closes once all the steps that were asked for are whole.
  if (at.whole_end() >= asked_through_ && !is_refused_) insist_on(asked_through_);
}

}  // namespace laggard::tree
