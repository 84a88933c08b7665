#include "view/analyses.h"

#include <sys/resource.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <tuple>
#include <type_traits>

#include "analysis/campaign/campaign.h"
#include "analysis/diff/comparison.h"
#include "analysis/report/report.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/describe.h"

namespace laggard::view {
namespace {

using nlohmann::json;

constexpr size_t kListedEpisodes = 50;
// The server keeps them, in 24 MB. The mildest make way.
constexpr size_t kMostStalls = 500'000;
constexpr int kNiceness = 5;  // It gives way to pictures.

// The worst few dozen of the whole run, as `laggard stragglers` ranks them.
json describe_episodes(const analysis::Stragglers& found) {
  json episodes = json::array();
  for (const analysis::Episode& episode : found.episodes) {
    if (episodes.size() == kListedEpisodes) break;
    episodes.push_back({{"first_step", episode.steps.first},
                        {"steps", episode.steps.count},
                        {"rank", episode.rank},
                        {"other_ranks", episode.ranks.size() - 1},
                        {"region", episode.column},
                        {"excess_ns", episode.excess_ns()},
                        {"ns", episode.ns},
                        {"usual_ns", episode.usual_ns},
                        {"elsewhere_ns", episode.elsewhere_ns},
                        {"exact", episode.exact}});
  }
  std::vector<std::string> limits = analysis::describe_limits(found);
  if (found.episodes.size() > kListedEpisodes) {
    limits.insert(
        limits.begin(),
        fmt::format("These are the worst {} of {}. `laggard stragglers --json` lists all.",
                    kListedEpisodes, count_text(found.episodes.size(), "episode")));
  }
  if (found.spells.size() > kMostStalls)
    limits.push_back(fmt::format("Only the worst {} are drawn.", count_text(kMostStalls, "stall")));
  return {{"episodes", std::move(episodes)}, {"limits", std::move(limits)}};
}

// A line of JSON, and then the stalls as they lie in memory, since JSON would take five times as
// much of it. The analyst is the same build as its asker.
std::string encoded_search(const query::Subject& subject) {
  static_assert(std::is_trivially_copyable_v<analysis::Spell>);
  analysis::Stragglers found = analysis::find_stragglers(subject.trace, subject.selection);
  std::ranges::sort(found.spells, {}, [](const analysis::Spell& of) {
    return std::tuple(-of.excess_ns(), of.steps.first, of.who());
  });
  return (describe_episodes(found).dump() + '\n')
      .append(reinterpret_cast<const char*>(found.spells.data()),
              std::min(found.spells.size(), kMostStalls) * sizeof(analysis::Spell));
}

json describe_diff(const query::Subject& a, const query::Subject& b) {
  const analysis::Comparison comparison({a.trace, a.selection, a.name},
                                        {b.trace, b.selection, b.name});
  json regions = json::array();
  for (const analysis::RegionChange& change : comparison.regions) {
    regions.push_back({{"name", valid_utf8(change.region.name)},
                       {"kind", query::kind_name(change.region)},
                       {"total_ns", change.total_ns},
                       {"doubtful", change.doubtful},
                       {"includes", mapped(change.included, valid_utf8)}});
  }
  return {{"verdict", comparison.verdict()},
          {"text", describe_verdict(comparison)},
          {"total_ns", comparison.total.ns},
          {"same_steps", comparison.step.has_value()},
          {"regions", std::move(regions)},
          {"notes", to_document(comparison, 0).sections.back().lines}};
}

json describe_campaign(std::span<const query::Subject> subjects) {
  const analysis::Campaign campaign(subjects);
  const analysis::Document document = to_document(campaign, SIZE_MAX);
  const auto section = [](const analysis::Section& of) {
    return json{{"title", of.title},
                {"lines", of.lines},
                {"heads", of.table.heads},
                {"sides", of.table.sides},
                {"rows", of.table.rows}};
  };
  const auto place = [&](const analysis::Sighting& of) {
    const StepRange steps = of.finding.steps;
    return json{{"job", of.job + 1},
                {"first_step", steps.first - campaign.jobs[of.job].first_step},
                {"steps", steps.count}};
  };
  const auto finding = [&](const analysis::Recurrence& of) {
    return json{{"text", describe(campaign, of)}, {"jobs", mapped(of.sightings, place)}};
  };
  return {{"title", document.title},
          {"sections", mapped(document.sections, section)},
          {"findings", mapped(campaign.causes, finding)}};
}

std::string answer(std::string_view question, std::span<const query::Subject> subjects) {
  const query::Subject& first = subjects[0];
  if (question == "diff") return describe_diff(first, subjects[1]).dump();
  if (question == "campaign") return describe_campaign(subjects).dump();
  if (question == "search") return encoded_search(first);
  return json(to_json(analysis::Report(first.trace, first.selection))).dump();
}

// That path leads to this very build, even once its file has been replaced.
std::string ask(std::string_view question, std::span<const query::Subject> subjects) {
  return query::ask_analyst("/proc/self/exe", {"laggard", kAnalystCommand}, question, subjects);
}

}  // namespace

json analyse(std::string_view question, const std::vector<query::Subject>& subjects) {
  return json::parse(ask(question, subjects));
}

Search search(const query::Subject& subject) {
  const std::string reply = ask("search", {&subject, 1});
  const std::string_view line = std::string_view(reply).substr(0, reply.find('\n'));
  const std::string_view stalls = std::string_view(reply).substr(line.size() + 1);
  const json listed = json::parse(line);
  Search found{listed.at("episodes"), listed.at("limits"),
               std::vector<analysis::Spell>(stalls.size() / sizeof(analysis::Spell))};
  std::ranges::copy(stalls, reinterpret_cast<char*>(found.stalls.data()));
  return found;
}

void serve_analysis() {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceness);
  query::serve_as_analyst(answer);
}

}  // namespace laggard::view
