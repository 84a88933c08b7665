#include "analysis/stalls/spell.h"

namespace laggard::analysis {

std::vector<Spell> joined(std::vector<Spell> spells) {
  std::ranges::sort(spells, {},
                    [](const Spell& of) { return std::pair(of.who(), of.steps.first); });
  std::vector<Spell> wholes;
  for (const Spell& spell : spells) {
    if (wholes.empty() || wholes.back().who() != spell.who() ||
        wholes.back().steps.end() != spell.steps.first) {
      wholes.push_back(spell);
      continue;
    }
    Spell& whole = wholes.back();
    whole.steps.count += spell.steps.count;
    whole.ns += spell.ns;
    whole.usual_ns += spell.usual_ns;
    whole.elsewhere_ns += spell.elsewhere_ns;
    whole.exact &= spell.exact;
  }
  return wholes;
}

}  // namespace laggard::analysis
