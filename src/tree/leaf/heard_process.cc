#include "tree/leaf/heard_process.h"

namespace laggard::tree {
namespace {

format::Gap::Cause cause_of(Lack lack) {
  switch (lack) {
    case Lack::kSkipped:
      return format::Gap::NOT_IN_INPUT;
    case Lack::kOtherVersion:
      return format::Gap::RING_VERSION;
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

format::Gap::Cause HeardProcess::why_no_row(uint64_t step) const {
  if (const auto said = lacks.find(step); said != lacks.end()) return cause_of(said->second);
  if (state != wire::Rows::RUNNING && step >= recorded) {
    if (unreadable != Lack::kNone) return cause_of(unreadable);
    return cuts_step && step == recorded ? format::Gap::PROCESS_DIED : format::Gap::UNKNOWN;
  }
  return step < next_step ? format::Gap::RING_FULL : format::Gap::MISSING;
}

}  // namespace laggard::tree
