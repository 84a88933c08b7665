#include "analysis/report/last_pass.h"

#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/costs/cost_model.h"
#include "analysis/costs/growth.h"
#include "analysis/facts/facts.h"
#include "analysis/patterns/structure.h"
#include "analysis/report/sums.h"

namespace laggard::analysis {
namespace {

// What a finding says, and so how it is tested.
enum class Facts : uint8_t { kComparison, kSlowdown, kStalls, kLoad, kNone };

// The others quote the scheduler's counts, the ranks' ends or the exact series.
Facts facts_of(const Finding& finding) {
  if (finding.reason && finding.reason->scope != Reason::Scope::kFinding) return Facts::kNone;
  if (finding.claim) return finding.claim->ranks.empty() ? Facts::kSlowdown : Facts::kComparison;
  if (finding.kind == Kind::kStalls) return Facts::kStalls;
  return is_of_load(finding) ? Facts::kLoad : Facts::kNone;
}

// The ranks that do the same job as the finding's.
std::vector<uint32_t> peers_of(const Report& report, const Finding& finding) {
  const std::vector<uint32_t>& own = finding.path.empty() ? finding.ranks : finding.path[0].ranks;
  for (const GroupLoad& group : report.groups) {
    if (!own.empty() && std::ranges::includes(group.ranks, own)) return group.ranks;
  }
  if (own.empty() && finding.column && report.working_groups[*finding.column].size() == 1 &&
      !report.groups.empty())
    return report.groups[report.working_groups[*finding.column][0]].ranks;
  return report.group ? rank_list(report.trace.groups()[*report.group].ranks)
                      : all_but({}, report.trace.ranks());
}

// Empty unless the findings name some, and at most half of the ranks of a run with one group.
std::vector<uint32_t> unnamed_ranks(const Report& report, std::span<const Finding> findings) {
  const auto is_unnamed = [&](uint32_t rank) {
    return std::ranges::none_of(findings,
                                [&](const Finding& of) { return of.claim && of.names(rank); });
  };
  const std::vector<uint32_t> ranks = filtered(peers_of(report, {}), is_unnamed);
  const bool is_yardstick =
      ranks.size() < report.rank_count && 2 * ranks.size() >= report.rank_count;
  return is_yardstick && report.groups.empty() ? ranks : std::vector<uint32_t>();
}

std::vector<Question> questions_of(const Run& run, const Finding& finding,
                                   std::span<const uint32_t> peers) {
  switch (facts_of(finding)) {
    case Facts::kComparison:
      return {question_of_comparison(run, finding)};
    case Facts::kSlowdown:
      return questions_of_slowdown(run, finding);
    case Facts::kStalls:
      return {question_of_stalls(run, finding, peers)};
    case Facts::kLoad:
      return questions_of_load(run, finding, peers);
    default:
      return {};
  }
}

// With no ranks to compare, a region's loss is its exact imbalance.
void check_regions_of_all(const Run& run, Finding& finding) {
  const std::vector<uint32_t> moments = moments_in(run.series, {&finding.steps, 1});
  const auto imbalance_ns = [&](size_t column) {
    return sum_of(moments,
                  [&](size_t of) { return run.series.load_of(of, column).imbalance_ns(); });
  };
  check_regions(run.trace, mapped(rival_columns(run.trace, finding), imbalance_ns), finding);
}

// Returns whether anything true is left to say.
bool check_facts(const Run& run, std::span<const Evidence> evidence,
                 std::span<const uint32_t> peers, Finding& finding) {
  switch (facts_of(finding)) {
    case Facts::kComparison:
      return check_comparison(run, evidence[0], finding);
    case Facts::kSlowdown:
      return check_slowdown(run, evidence, finding);
    case Facts::kStalls:
      if (finding.ranks.empty()) check_regions_of_all(run, finding);
      return check_stalls(run, evidence[0], finding);
    case Facts::kLoad:
      if (finding.kind < Kind::kLingering) check_regions_of_all(run, finding);
      check_load(run, evidence, peers, finding);
      return true;
    default:
      return true;
  }
}

// Whether it can follow the findings that the report has so far.
bool has_its_place(const Report& report, std::span<const Evidence> evidence,
                   const Finding& finding) {
  // "More work on some of them" speaks of the ranks of an earlier finding.
  if (finding.reason && finding.reason->scope == Reason::Scope::kPart)
    return std::ranges::any_of(report.findings,
                               [&](const Finding& of) { return of.names(finding.ranks[0]); });
  if (finding.kind != Kind::kSlowGroup || !report.findings.empty()) return true;
  // A slow group that comes first has more work than any other.
  const std::vector<float> totals = evidence[0].totals_ns();
  return std::ranges::none_of(
      report.groups, [&, own_ns = mean(gather(totals, finding.ranks))](const GroupLoad& of) {
        return !finding.names(of.ranks[0]) && mean(gather(totals, of.ranks)) > own_ns;
      });
}

// A diagnosis goes, or is put in doubt, where the measured figures speak against it.
void check_diagnosis(const Report& report, size_t peers, Finding& finding) {
  const query::Trace& trace = report.trace;
  // Widened windows leave a part of another finding's load behind, in that one's region.
  const auto is_anothers = [&](Where region) {
    return region && std::ranges::count(report.findings, region, &Finding::column) > 0;
  };
  if (finding.kind >= Kind::kLingering &&
      (is_anothers(finding.column) || is_anothers(finding.top_column)) &&
      has_widened_windows(trace, report.series.steps))
    finding.column = finding.top_column = std::nullopt;
  if (!finding.claim) return;
  // What most of a group takes is its usual transfer, and the few others may have less to exchange.
  if (finding.kind == Kind::kSlowCommunication)
    finding.is_doubtful |=
        2 * finding.ranks.size() + (on_whole_hosts(trace, finding.ranks) != finding.ranks) > peers;
  // More units at the same cost cannot take far more than that many times as long. The claim is
  // against the peers' mean and the count against their middle, which idle peers set apart.
  const Reason reason = finding.reason.value_or(Reason{});
  if (!reason.is_slower && reason.added_ns <= 0 && reason.unit_ns != 0 && reason.times != 0 &&
      finding.claim->ns >
          std::max(kEvenRatio * reason.times, 2 * reason.times - 1) * finding.claim->peers_ns)
    finding.reason = Reason{};
}

}  // namespace

void check_findings(const Effort& effort, const Sample* decoded, Report& report) {
  std::vector<Finding> proposed = std::exchange(report.findings, {});
  const auto is_stop = [](const Finding& of) {
    return of.kind == Kind::kStopped && of.shape == Shape::kSpell;
  };
  const Run run = {report.trace, report.series, report.searched_whole,
                   mapped(filtered(proposed, is_stop), &Finding::steps),
                   unnamed_ranks(report, proposed)};
  const auto peers = mapped(proposed, [&](const Finding& of) { return peers_of(report, of); });
  const auto questions = mapped(indexes(proposed.size()),
                                [&](size_t i) { return questions_of(run, proposed[i], peers[i]); });
  const std::vector<Evidence> evidence =
      reread(report.trace, report.series, flattened(questions), effort, decoded);
  std::span<const Evidence> rest = evidence;
  for (const size_t i : indexes(proposed.size())) {
    Finding& finding = proposed[i];
    const auto own =
        std::exchange(rest, rest.subspan(questions[i].size())).first(questions[i].size());
    if (check_facts(run, own, peers[i], finding) && has_its_place(report, own, finding)) {
      check_diagnosis(report, peers[i].size(), finding);
      // The counts' sums are those of all groups.
      if (facts_of(finding) == Facts::kSlowdown && !report.group)
        finding.reason = reason_of_slowdown(report.trace, report.series, finding.claim.value());
      report.findings.push_back(std::move(finding));
    } else {
      report.leftover.ns += finding.dealt_out.value_or(finding.saving()).ns;
    }
  }
  settle_sums(report);
}

}  // namespace laggard::analysis
