// Searches one group's decoded levels in one stretch of a trace, and holds the writer's spells
// against them. Const methods may run on several threads at once; finding uses all workers.
#pragma once

#include <span>
#include <vector>

#include "analysis/stalls/decoded_levels.h"
#include "analysis/stalls/spell.h"
#include "summary/excursions.h"

namespace laggard::analysis {

// Steps to search, and those to see with them.
struct Chapter {
  StepRange steps;
  StepRange seen;
};

class ChapterSearch {
 public:
  // The planes and levels must outlive it.
  ChapterSearch(const WindowPlanes& planes, const DecodedLevels& levels, const Chapter& chapter);

  // By rank, column and step.
  std::vector<Spell> find_spells() const;
  // `found` are this chapter's spells.
  bool refutes(const Spell& stored, std::span<const Spell> found) const;

 private:
  bool swings(size_t column) const;
  void add_spells(const Excursion& excursion, std::vector<Spell>& spells) const;
  int64_t least_usual_ns(const Spell& spell, size_t place, Range<size_t> planes) const;
  bool is_proven(const Spell& spell, Range<size_t> planes) const;
  bool stays_slow(const Spell& spell, size_t place, size_t plane, int direction) const;

  const WindowPlanes& planes_;
  const DecodedLevels& levels_;
  Chapter chapter_;
  Range<size_t> seen_;
  bool ticks_ = false;
};

}  // namespace laggard::analysis
