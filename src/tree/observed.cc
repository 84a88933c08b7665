#include "tree/observed.h"

#include <algorithm>

#include "model/limits.h"
#include "tree/plan.h"

namespace laggard::tree {
namespace {

// Far more than the steps that are usually unsettled at a leaf.
constexpr size_t kMostSpells = 512;

int64_t to_ns(uint64_t us) { return static_cast<int64_t>(std::min<uint64_t>(us, kMaxStepNs / 1000)) * 1000; }

}  // namespace

void Observed::take(wire::Observation observation, uint64_t released) {
  for (const wire::Observation::Spell& spell : observation.spells()) {
    const bool is_new = spells_.empty() || spell.first_step() >= spells_.back().steps.end();
    const bool is_valid = spell.first_step() < kNever && spell.steps() > 0 && spell.steps() < kNever;
    if (!is_new || !is_valid || spells_.size() == kMostSpells) continue;
    spells_.push_back({{spell.first_step(), spell.steps()},
                       to_ns(spell.off_core_us()),
                       to_ns(spell.stopped_us())});
  }
  std::erase_if(spells_, [&](const Spell& spell) { return spell.steps.end() <= released; });
  observation.clear_spells();
  latest_ = std::make_shared<const wire::Observation>(std::move(observation));
}

}  // namespace laggard::tree
