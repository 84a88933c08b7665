// How the coordinator provides for the death of all that could restart it, and what its stand-in
// then does differently. The stand-in takes over no launch, and only starts new ones.
#include <algorithm>

#include "launch/protocol/coordinator.h"

namespace laggard::launch {

// A job has one heir, lest two stand-ins give one number to different launches. So this waits for
// the hosts, any of which may know the heir of an earlier coordinator.
void Coordinator::appoint_heir() {
  if (!options_.bequest || !stand_in_.empty() || !hosts_have_joined() ||
      (!heir_.empty() && silence_of(heir_) < kMissed)) {
    return;
  }
  const auto is_in_touch = [&](const auto& entry) {
    return !entry.second.reply_to.empty() && silence_of(entry.first) < kRollCall;
  };
  const auto heir = std::ranges::find_if(hosts_, is_in_touch);
  if (heir == hosts_.end()) return;
  heir_ = heir->first;
  welcome(heir_, true);
}

void Coordinator::hear_of_succession(const wire::Hello& hello) {
  if (!stands_in()) {
    if (!stand_in_.empty() || hello.stand_in().empty()) return;
    stand_in_ = hello.stand_in();
    return call_roll();  // A host that is calm would not ask.
  }
  has_heard_heir_ |= hello.is_heir();
  for (const uint32_t number : hello.known()) pass_over(number);
}

// That number has been given, unless the launch is this stand-in's own. Any ring sets that it had
// gathered under it are placed anew.
void Coordinator::pass_over(uint32_t number) {
  while (launches_.size() < number) launches_.emplace_back().is_foreign = true;
  if (number == 0 || launches_[number - 1].supervisor) return;
  Launch& launch = launches_[number - 1];
  for (const auto& [name, member] : launch.members) hosts_.at(name).owners[member.ring_set()] = 0;
  launch.members.clear();
  launch.set.Clear();
  launch.is_foreign = true;
}

}  // namespace laggard::launch
