// A report's sentences, which the terminal, the web page and the JSON share. All text is already
// printable. Pure functions.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "analysis/report/report.h"

namespace laggard::analysis {

// A sentence, or the short answer, names no more things than this.
inline constexpr size_t kMostListed = 3;

// The short report leaves out what a reader cannot act on, and what could not change its answer.
enum class Length : uint8_t { kBrief, kFull };

struct FindingText {
  std::string_view kind;  // For JSON.
  std::string_view title;
  std::string who;  // Empty if no ranks are named.
  std::optional<uint32_t> host;
  std::string when;
  std::string statement;          // What happened, with no word on its reason or its saving.
  bool is_region_unsure = false;  // The time may be that of a function inside it.
  std::string brief;              // With the title, and without a saving or advice.
  std::string sentences;          // All of it, with the title and the saving.
};

FindingText describe(const Report& report, const Finding& finding);

// "1.20 s (12%)"
std::string share_text(double ns, double wall_ns);
// One figure if the range is narrow, and from zero if it starts at next to nothing.
Saving as_told(const Saving& saving, double wall_ns);
std::string saving_text(const Saving& saving, double wall_ns);

// The one fix of a cause that a short answer prices: dealing its work out, unless that can vanish.
struct Fix {
  std::string_view words;  // "Fixing it"
  Saving saving;
  bool keeps_the_work = false;
};

Fix fix_of(const Finding& finding, double wall_ns);

// Of a finding of that kind: what was seen, and what to do next. `place` is " in" and its region.
std::string communication_text(const Report& report, const Finding& finding,
                               const std::string& place);
std::string_view communication_advice(const Finding& finding);

// What fixing it would save.
std::string saving_sentence(const Report& report, const Finding& finding,
                            Length length = Length::kFull);

// What to do next, in lower case. Empty if the finding's own words say that.
std::string_view advice_text(const Report& report, const Finding& finding);
// The same as a sentence, after a space.
std::string advice_sentence(const Report& report, const Finding& finding);
// What fixed weights and rebalancing would save. Empty if neither is worth a thought.
std::string remedies_text(const Report& report);

struct AccountPart {
  std::string_view name;  // For JSON.
  std::string_view label;
  double ns = 0;
  double least_ns = 0;
  double most_ns = 0;
  bool is_estimate = false;  // No trace shows for whom a process waited.
};

std::vector<AccountPart> parts_of(const Report& report);

// "70% work, and probably 30% communication"
std::string shares_text(std::span<const AccountPart> parts, double wall_ns);

// The wall time and where it went, then the load balance.
std::string headline(const Report& report);

// What else was seen: how the run ended, who left early, and where processes waited.
std::vector<std::string> notes(const Report& report);
// What a reader must know to take the figures rightly, above all what was not seen.
std::vector<std::string> caveats(const Report& report, Length length = Length::kFull);
void note_missing_names(const Report& report, Length length, std::vector<std::string>& notes);

// "step 7", "steps 7-26 (0:07.000 to 0:27.000)", or for ticks of the clock their times alone.
std::string span_text(const query::Trace& trace, StepRange steps);
// "12 steps", or the time that so many ticks take on average `during` those.
std::string length_text(const query::Trace& trace, StepRange during, double steps);
// Whether ranks that had no core have more threads than cores.
bool is_crowded(const query::Trace& trace, const Finding& finding);
// Whether a region with that share of a loss has it only for its size, among many that are alike.
bool is_merely_largest(const Report& report, size_t column, double share_of_loss);
// Of the imbalance in all work regions.
double share_of_imbalance(const Report& report, size_t column);
// The first few.
std::string names_text(const query::Trace& trace, std::span<const size_t> columns);
// Empty for none.
std::string region_text(const query::Trace& trace, std::optional<size_t> column);

// A region with those inside it. Times are means over the ranks, summed over the run.
struct Branch {
  size_t column = 0;
  size_t depth = 0;
  double inclusive_ns = 0;
};

// Each region before those inside it, and among siblings the longest first.
std::vector<Branch> region_tree(const query::Trace& trace, const Series& series);

}  // namespace laggard::analysis
