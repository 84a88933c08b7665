#include "tree/root/election.h"

#include <algorithm>
#include <bit>

#include "store/protocol.h"
#include "tree/timing.h"

namespace laggard::tree {

using Role = store::Proposer::Role;

Election::Election(store::Proposer& log, const FailureTimeout& timeout, uint32_t index,
                   net::Time now)
    : log_(log),
      timeout_(timeout),
      index_(index),
      campaign_at_(index == 0 ? now : now + campaign_delay(now)) {}

// Aggregators campaign in groups that double in size. A failover is then no stampede, and losing
// a whole rack of them delays it only a little.
net::Time Election::stagger(net::Time now) const {
  return std::bit_width(index_) * kCampaignStagger +
         (is_slow_ || was_slow_as_root(now) ? kSuspicion : 0s);
}

net::Time Election::campaign_delay(net::Time now) const { return timeout_.at(now) + stagger(now); }

void Election::root_has_died(net::Time now) {
  campaign_at_ = std::min(campaign_at_, now + stagger(now));
}

void Election::heard_root(bool does_better, net::Time next_heartbeat_at, net::Time now) {
  campaign_at_ = std::max(next_heartbeat_at - kHeartbeat, now) + campaign_delay(now);
  stepped_down_in_vain_ = stepped_down_in_vain_ && !does_better;
  // A campaign that may already have fenced the root gets the time to win, or neither would lead.
  if (log_.role() == Role::kCampaigning && !concede_at_) concede_at_ = now + kGrace;
}

void Election::follow(bool run_has_ended, net::Time now) {
  if (concede_at_ && now >= *concede_at_) log_.resign();
  if (log_.role() != Role::kIdle) return;
  concede_at_.reset();
  // The old lease must be over before the campaign, or the next group would catch up with it.
  if (run_has_ended || now < campaign_at_ - store::kDoubtTime - kCampaignStagger) return;
  if (now < campaign_at_) return log_.canvass();
  // A root may have renewed its lease after its last heartbeat. Later groups count their turn from
  // that lease's end too, since all would be campaigning by then.
  log_.campaign(stagger(now) > kCampaignStagger ? stagger(now) : 0s);
}

void Election::won(net::Time now) {
  concede_at_.reset();
  won_at_ = now;
  was_slow_until_ = net::kAtOnce;
  isolated_since_ = now + kFailure;  // Agents need that long to find a new root.
}

void Election::lead(bool isolated, bool hears_most, bool run_has_ended, net::Time now) {
  if (!isolated) {
    stepped_down_in_vain_ = stepped_down_in_vain_ && !hears_most;
    isolated_since_.reset();
    return;
  }
  if (!isolated_since_) isolated_since_ = now;
  // If nobody did better the last time, the others were dead, and a poor root is better than none.
  // One that has come since gets a turn, but ever more rarely, as it may be no better off.
  const bool has_new_rival = log_.challenged_at() >= now - kSuspicion && now >= next_turn_at_;
  const bool too_long = now - *isolated_since_ >= kGrace + timeout_.at(now) - kFailure;
  if (!too_long || (stepped_down_in_vain_ && !has_new_rival) || run_has_ended) return;
  between_turns_ = stepped_down_in_vain_ ? 2 * between_turns_ : kStall;
  next_turn_at_ = now + between_turns_;
  stepped_down_in_vain_ = true;
  step_down(now);
}

// Its own aggregators have conceded by then.
bool Election::give_way(net::Time now) {
  const bool has_rival = log_.challenged_at() >= std::max(won_at_ + 2 * kGrace, now - kSuspicion);
  if (has_rival) step_down(now);
  return has_rival;
}

void Election::step_down(net::Time now) {
  log_.resign();
  campaign_at_ = now + campaign_delay(now) + kFailure;  // The others get the first turn.
}

void Election::step_down_as_slow(net::Time now) {
  was_slow_until_ = now + kExclusion;
  step_down(now);
}

void Election::lost(net::Time now) {
  campaign_at_ = std::max(campaign_at_, now + campaign_delay(now));
}

}  // namespace laggard::tree
