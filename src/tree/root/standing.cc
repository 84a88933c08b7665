#include "tree/root/standing.h"

#include "tree/timing.h"

namespace laggard::tree {
namespace {

// At one a second, over a day of an outage.
constexpr size_t kMaxSightings = 100'000;

}  // namespace

void Sightings::note(uint64_t recorded, net::Time now) {
  if (!paced_from_ || paced_from_->recorded >= recorded) paced_from_ = {recorded, now};
  if (const net::Time took = now - paced_from_->at; took >= kHeartbeat)
    step_time_ = took / static_cast<int64_t>(recorded - paced_from_->recorded);

  if (!sightings_.empty() &&
      (now - sightings_.back().at < 1s || sightings_.size() >= kMaxSightings)) {
    sightings_.back().recorded = recorded;
  } else {
    sightings_.push_back({recorded, now});
  }
}

void Sightings::settle(uint64_t steps) {
  if (paced_from_ && !sightings_.empty() && sightings_.back().at - paced_from_->at >= kHeartbeat)
    paced_from_ = sightings_.back();
  while (!sightings_.empty() && sightings_.front().recorded <= steps) sightings_.pop_front();
}

uint64_t Sightings::seen_by(net::Time time) const {
  const auto newer = std::ranges::upper_bound(sightings_, time, {}, &Sighting::at);
  return newer == sightings_.begin() ? 0 : std::prev(newer)->recorded;
}

// A holder that has reported last needs a moment to get its copy to the stores, and the tile's
// owner asks those each second.
bool Standing::awaits_rows(net::Time now) const {
  return std::min(progress.reachable(), progress.recorded()) > std::max(whole_end(), settled) ||
         (progress.silent() > 0 && copies_sought_at > now - kSilence);
}

}  // namespace laggard::tree
