#include "tree/leaf/heard_process.h"

#include <algorithm>

#include "model/endings.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

format::Gap::Cause cause_of(Lack lack) {
  switch (lack) {
    case Lack::kSkipped:
      return format::Gap::NOT_IN_INPUT;
    case Lack::kOtherVersion:
      return format::Gap::RING_VERSION;
    case Lack::kNoRing:
      return format::Gap::NO_RING;
    case Lack::kClocksApart:
      return format::Gap::CLOCKS_APART;
    case Lack::kOverLimit:
      return format::Gap::OVER_LIMIT;
    case Lack::kUnfinished:
      return format::Gap::MISSING;
    default:
      return format::Gap::RING_DAMAGED;
  }
}

}  // namespace

int64_t unseen_until_ns(const format::Life::End& end) {
  if (!end.has_ns() || net::Time(end.doubt_ns()) <= kSilence) return 0;
  return std::clamp<int64_t>(end.ns(), 0, kLatestDeathNs) +
         std::min(end.doubt_ns(), kLongestLifeNs);
}

format::Silence HeardProcess::last_word() const {
  format::Silence word;
  word.set_heard_ns(agent_spoke_ns);
  word.set_own_steps(own_steps);
  word.set_age_ns(age_ns);
  return word;
}

void HeardProcess::recall(const format::Silence& word) {
  if (word.heard_ns() <= agent_spoke_ns) return;
  agent_spoke_ns = word.heard_ns();
  own_steps = std::clamp(word.own_steps(), own_steps, kNever - 1);
  age_ns = std::clamp<int64_t>(word.age_ns(), 0, kLongestLifeNs);
}

format::Gap::Cause HeardProcess::why_no_row(uint64_t step) const {
  if (const auto said = lacks.find(step); said != lacks.end()) return cause_of(said->second);
  if (state != wire::Rows::RUNNING && step >= recorded) {
    if (unreadable != Lack::kNone) return cause_of(unreadable);
    const bool may_be_cut = (cuts_step && step == recorded) || step < unseen_until;
    if (!may_be_cut) return format::Gap::UNKNOWN;
    return state == wire::Rows::ENDED ? format::Gap::PROCESS_ENDED : format::Gap::PROCESS_DIED;
  }
  if (step >= next_step) return is_lost ? format::Gap::HOST_LOST : format::Gap::MISSING;
  return step < freed_until ? format::Gap::OUT_OF_REACH : format::Gap::RING_FULL;
}

}  // namespace laggard::tree
