// The one thing to do first, with which a report opens. It is chosen from the findings and the
// remedies, and adds no figure of its own. Pure functions.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "analysis/report/report.h"

namespace laggard::analysis {

struct Decision {
  std::string advice;  // "Repartition by cells at each regrid"
  // The command for the next move, and its flags. The trace's name goes between them.
  std::string command;
  std::vector<std::string> flags = {};
  // The places of those that it deals with. Unless it is of rebalancing, its own comes first, and
  // then those that must be fixed before it.
  std::vector<size_t> findings = {};
  std::optional<Saving> saving = {};  // Empty where none would mean anything, as for a hang.
  bool keeps_the_work = false;
  bool is_rebalancing = false;  // The saving is then that remedy's, and no finding's.
};

// Empty if no finding is worth acting on.
std::optional<Decision> decide(const Report& report);

// The advice, and how long a step takes now and would take afterwards.
std::string describe(const Report& report, const Decision& decision);
// `trace` has the words that name the trace on a command line.
std::string command_text(const Decision& decision, std::string_view trace);
nlohmann::ordered_json to_json(const Report& report, const Decision& decision);

// A finding as the short report tells it, with one saving at most.
std::string brief_text(const Report& report, const Finding& finding,
                       const std::optional<Decision>& decision);

}  // namespace laggard::analysis
