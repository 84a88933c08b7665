// One answer for several traces, such as the jobs between checkpoints: `laggard report A B C`. Each
// is explained by itself, and the findings are then matched. The subjects must outlive a campaign.
// Making one uses all workers.
#pragma once

#include <functional>

#include "analysis/campaign/matching.h"
#include "analysis/wording/document.h"

namespace laggard::analysis {

struct Campaign {
  // At least one subject must have steps selected. The others only count for the steps' numbers.
  explicit Campaign(
      std::span<const query::Subject> subjects,
      const std::function<Effort(const query::Trace&)>& effort_for = [](const query::Trace&) {
        return Effort();
      });

  StepRange steps() const {
    return {jobs[0].steps.first, jobs.back().steps.end() - jobs[0].steps.first};
  }
  double wall_ns() const;
  // Between the jobs. Empty if that is known of none.
  std::optional<double> pause_ns() const;
  // The hosts to give to a batch system's --exclude.
  std::vector<std::string> excluded() const;

  std::vector<Job> jobs;
  std::vector<Recurrence> causes;
  std::vector<SlowHost> slow_hosts;
  // The numbers of the jobs after the first that have no labels, and so may have redone any step,
  std::vector<uint32_t> unlabelled;
  // and of those that began before the one before had ended.
  std::vector<uint32_t> overlapping;
  bool knows_redone_steps = false;
};

std::string headline(const Campaign& campaign);
std::string_view title_of(const Recurrence& cause);
std::string describe(const Campaign& campaign, const Recurrence& cause);
// "in jobs 1-2, 4"
std::string when_text(const Campaign& campaign, const Recurrence& cause);
// What the jobs' own reports note, each thing once.
std::vector<std::string> notes(const Campaign& campaign);
// The jobs' lists of that name as one. Rows with the same `key` add up their `figures`.
nlohmann::ordered_json summed_rows(const Campaign& campaign, const char* list, const char* key,
                                   std::initializer_list<const char*> figures);

Document to_document(const Campaign& campaign, size_t rows);
nlohmann::ordered_json to_json(const Campaign& campaign);
std::string to_html(const Document& document, const Campaign& campaign);

}  // namespace laggard::analysis
