// How the coordinator provides for the death of all that could restart it, and what its stand-in
// then does differently. The stand-in takes over no launch, and only starts new ones.
#include <algorithm>

#include "launch/protocol/coordinator.h"

namespace laggard::launch {

// A job has one heir, lest two stand-ins give one number to different launches. So this waits for
// the hosts, any of which may know the heir of an earlier coordinator.
void Coordinator::appoint_heir() {
  if (!options_.bequest || !stand_in_.empty() || !hosts_have_joined() ||
      (!heir_.empty() && crews_.silence_of(crews_.at(heir_)) < kMissed)) {
    return;
  }
  const auto is_in_touch = [&](const auto& entry) {
    return !entry.second.reply_to.empty() && crews_.silence_of(entry.second) < kRollCall;
  };
  const auto heir = std::ranges::find_if(crews_.all(), is_in_touch);
  if (heir == crews_.all().end()) return;
  heir_ = heir->first;
  give_orders(heir_, true);
}

void Coordinator::hear_of_succession(const wire::Muster& muster) {
  if (!stands_in()) {
    if (!stand_in_.empty() || muster.stand_in().empty()) return;
    stand_in_ = muster.stand_in();
    return call_roll();  // A host that is calm would not ask.
  }
  has_heard_heir_ |= muster.has_heir();
  for (const uint32_t number : muster.known_to_some()) pass_over(number);
}

// That number has been given, unless the launch is this stand-in's own. Any ring sets that it had
// gathered under it are placed anew.
void Coordinator::pass_over(uint32_t number) {
  while (launches_.size() < number) launches_.emplace_back().is_foreign = true;
  if (number == 0 || launches_[number - 1].supervisor) return;
  Launch& launch = launches_[number - 1];
  for (const auto& [name, member] : launch.members) {
    for (auto& [ring_set, owners] : crews_.at(name).shares) owners.erase(number);
    for (Crew::Part& part : crews_.at(name).parts) {
      if (part.owner == number) part.owner = 0;
    }
  }
  launch.members.clear();
  launch.set.Clear();
  launch.is_foreign = true;
}

}  // namespace laggard::launch
